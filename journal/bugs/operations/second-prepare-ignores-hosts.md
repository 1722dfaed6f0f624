# A second `prepare` ignored `--hosts`

- **Found by** a review of the project's leads.
- **Symptom:** the new certificate lacked the host, and its clients failed after `switch`.
- **Cause:** the first `prepare` stored the certificate.
- **Fix:** until `switch` has begun, each step issues it again if a host is missing, also of a new node. Later, or with another issuer, `--hosts` is refused.
- **Test:** `tests/bugs/fixed/second_prepare_ignores_hosts.py`.
- **Cost:** none.
