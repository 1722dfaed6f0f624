# A parallel bulk load without a timeout was refused

- **Found by:** a tester of the attempt to fix [the collapse under overload](untagged-overload-collapses.md). No release had it.
- **Promise:** A pipeline of over 1,024 commits without a `TIMEOUT` waits, and is not refused.
- **Symptom:** 50,763 of 128,000 commits on 8 connections were refused.
- **Cause:** From reading only: the compute's admission included the sequencer's wait. A deep pipeline was deferred until its running commits had ended, and its next commit was then refused if other pipelines kept that wait long.
- **Fix:** The refusal for the sequencer's wait was undone.
- **Test:** `tests/bugs/fixed/parallel_bulk_load_without_timeout_is_refused.py`.
- **Cost:** The collapse under overload is open again.
