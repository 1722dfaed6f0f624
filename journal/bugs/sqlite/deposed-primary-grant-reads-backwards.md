# `BEGIN IMMEDIATE` returned to an older balance

- **Found by:** A tester of attached readers.
- **Symptom:** A connection on a replica read 0, and then 100 in its next write transaction.
- **Cause:** The replica still passed its writers to the replaced primary, whose commit in flight put its end above the replica's LSN. Nothing compared the grant with the session.
- **Fix:** `WriteLock::confirm_grant` requires the granting primary to confirm, as its own durable record, an LSN that was seen before the request. An attached lock checks its node's LSN, and SQLite the process's token. A refused grant is released, and requested again. No message changes.
- **Cost:** A request to the primary under the lock, if the replica learned of a commit before the primary did.
- **Test:** `tests/bugs/fixed/deposed_primary_grant_reads_backwards.py`.
