# A bulk load on many connections was refused in part

- **Found by:** A tester.
- **Symptom:** With `TIMEOUT 600000` on 16 connections, 8,902 of 32,000 commits got `OVERLOADED`.
- **Cause:** The port's check of the log's queue reserved nothing, and the sequencer refused what exceeded 64 MiB.
- **Fix:** Those commits wait in the inbox.
- **Test:** `tests/bugs/fixed/parallel_bulk_load_is_refused.py`.
- **Cost:** [The design](../../design/commit-queue.md) has the costs.
