# A lost takeover was told to add `takeover=1`

- **Found by:** a tester of SQLite.
- **Symptom:** An open with `takeover=1` that lost to a concurrent one got that advice.
- **Cause:** Both modes shared one message.
- **Fix:** The message says that another compute became the primary during the takeover.
- **Test:** `lost_takeover_advises_takeover`.
- **Cost:** None.
