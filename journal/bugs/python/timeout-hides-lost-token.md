# A timeout hid a lost token

- **Found by:** The Django tester.
- **Symptom:** If the first request after a restore timed out, the client never got `TOOOLD`.
- **Cause:** A new token was recorded although the check had failed, and only the highest was ever checked.
- **Fix:** Every token is checked, and a transaction raises only the sessions whose checks succeeded.
- **Test:** `tests/bugs/fixed/timeout_hides_lost_token.py`.
- **Cost:** None beyond that of [recording](unrecorded-reads-go-backwards.md).
