# A parallel scan got timely reads refused

- **Found by:** a tester of the attempt to fix [the collapse under overload](untagged-overload-collapses.md). No release had it.
- **Promise:** A request is refused only if it would probably miss its timeout.
- **Symptom:** Beside 8 scans with at most 4,000 reads in flight each, 876 of another client's 1,335 reads were refused, although they took 2 ms. Scans with `MIN` were refused too, even with `TIMEOUT 600000`.
- **Cause:** A backlog's wait accumulated since its connection's input was last empty, so with a sliding window it grew without bound. It also applied to the pipelined reads of every worker.
- **Fix:** The refusal of read backlogs was undone.
- **Test:** `tests/bugs/fixed/scan_refuses_small_pipelines.py`.
- **Cost:** The collapse under overload is open again.
