# `porthold_wait` accepted a token that a restore had dropped

- **Found by:** A review of the same fix for `MIN`.
- **Symptom:** Inside a transaction, the call succeeded and the commit was missing. Outside one it gave `TOOOLD`.
- **Cause:** The token was only compared with the snapshot's LSN, which is above the gap.
- **Fix:** The token is checked against the gaps first.
- **Test:** `tests/bugs/fixed/wait_accepts_lost_token.py`.
- **Cost:** None.
