# A failed allocation hid the commit of `porthold_execute`

- **Found by:** The author of the rules for failed transactions.
- **Symptom:** The script committed, and its statement returned `SQLITE_NOMEM`, not `SQLITE_IOERR_FSYNC`.
- **Cause:** The first statement after a change of the trace callback had no end event, at which the code is replaced.
- **Fix:** The function requests that event as it reports its commit.
- **Test:** `failed_allocation_after_a_script_does_not_hide_its_commit`.
- **Cost:** Each such commit lists the connection's statements once more.
