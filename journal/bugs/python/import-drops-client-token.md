# An import dropped the client's token

- **Found by:** The Django tester.
- **Symptom:** A client that saw a lost payment read the older balance with no error.
- **Cause:** The cookies were named by the database's id, which an import changes.
- **Fix:** The name also has a hash of `NAME`. A token with that hash and an id that is not configured is checked, unless it is above the database's LSN, as one of an unrelated cluster can be.
- **Test:** `tests/bugs/fixed/import_drops_client_token.py`.
- **Cost:** Such a cookie stays until the browser closes, and is checked before each transaction.
