# A revoked token completes an admin request

- **Found by:** the tester of the ports' memory budgets and of the rotation.
- **Symptom:** A request whose header came before `finish`, and its body after, was served by `/explain` and `/hot-pages`.
- **Cause:** The admin port checked the token without recording it in the connection's grant, so no revocation closed the connection.
- **Fix:** `authenticate_header` requires the grant.
- **Test:** `tests/bugs/fixed/revoked_token_finishes_admin_request.py`.
- **Cost:** `finish` ends a running admin command of the old token.
