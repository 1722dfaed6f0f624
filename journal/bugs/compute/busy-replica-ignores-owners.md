# A replica that waited for a CPU failed the reads that its peers could serve

- **Found by:** a tester, who read the change that lets a busy replica bypass the owners ([restart-cpu.md](../../design/restart-cpu.md)).
- **Promise:** A busy replica bypasses an owner only while fetches are fast.
- **Symptom:** With the page nodes paused and every page in its peers' memory, all 400 misses of 4 s got `TIMEOUT`. 0.5.0 served three quarters of them.
- **Cause:** The time of a fetch came only from replies, so it kept its last value while there were none.
- **Fix:** An owner is bypassed only if a copy of the page's shard is serving. A fetch that is unanswered for 400 ms also ends the bypass, which covers a node whose disk hangs.
  That is the slowest of 32 fetches, and a bound of 100 ms for it might have ended the bypass in a mass restart, which needs it.
- **Test:** `tests/bugs/fixed/busy_replica_ignores_owners.py`.
- **Cost:** One more check for each miss of a replica that is short of CPU time. Not measured.
