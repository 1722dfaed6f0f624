# A process missed its own commit through another attachment

- **Found by:** A check of the manual's promises from outside.
- **Symptom:** A process wrote through one node and read the old balance through another. The same happened through one node after an edit of the cluster file, by another path to that file, and with an embedded reader.
- **Cause:** The manual promises one session for each process, and each store had its own.
- **Fix:** `process_token.rs` keeps the highest LSN that the process has seen for each database and incarnation. A snapshot below it is replaced by one at the log's end. A process with one store never takes that path.
- **Test:** `tests/bugs/fixed/process_misses_own_commit.py`.
- **Cost:** A round trip to the log, for a read through a compute that is behind what the process has seen through another.

| Rejected | Why |
|---|---|
| One session for all stores of an identity | A copy of the disks that was never marked has the same identity and lower LSNs. Its reads would wait for an LSN that may never come |

A process that has opened two such copies gets the guarantee between stores only on the copy with the higher LSNs. A `Database::new` has no identity, and shares nothing.
