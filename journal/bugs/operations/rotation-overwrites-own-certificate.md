# A rotation overwrote the operator's certificate

- **Found by** a tester of the operator's tools.
- **Symptom:** `switch` replaced a key and certificate of another issuer, which cut off every client.
- **Cause:** the mere presence of `ca.key` selected a new authority.
- **Fix:** the authority is replaced only if it issued `node.crt`. Each later step checks that `node.crt` is still the rotation's old or new one.
- **Test:** `tests/bugs/fixed/rotation_overwrites_own_certificate.py`.
- **Cost:** none.
