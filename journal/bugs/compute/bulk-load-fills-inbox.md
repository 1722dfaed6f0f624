# A bulk load filled the inbox, which refused payments and resends

- **Found by:** The tester of the write lock's fixes.
- **Symptom:** Beside 320 connections with a commit of 1 MiB each, 57 of 58 resends and 55 of 58 payments got `OVERLOADED`.
- **Cause:** A regression of [the one queue](../../design/commit-queue.md): its bound was the same for every commit, and preceded the id's lookup.
- **Fix:** After the lookup, a commit with a long timeout waits only while under 192 MiB do, and any other while under 224 MiB do.
- **Test:** `tests/bugs/fixed/bulk_load_fills_inbox.py`.
- **Cost:** A bulk load is refused from 192 MiB of waiting commits.
