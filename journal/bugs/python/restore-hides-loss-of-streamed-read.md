# A restore that lost only what a streaming body showed gave no `TOOOLD`

- **Found by:** The author of the rule for streaming bodies.
- **Symptom:** A client saw 75 in a stream. After a restore it saw 100, with no error.
- **Cause:** The body reads after its cookies are sent, so no token names those reads.
- **Fix:** The stream's cookie names the database and its incarnation. A request that finds another fails once.
- **Test:** `tests/bugs/fixed/restore_hides_loss_of_streamed_read.py`.
- **Cost:** Such a client also gets one error after a restore that lost nothing of its own.
