# A restart after an embedded writer leaves no primary

- **Found by** the tester of leases, in the review of [test-starts-primary-beside-writer.md](../tests/test-starts-primary-beside-writer.md).
- **Symptom:** A SQLite process wrote last, and closed. After a restart of the log together with the `primary` node, every node was ready,
  and commits got `READONLY primary=none` for all 15 s of the check. The cluster had no candidate. In a local cluster, `up --detach` after `down` failed after 300 s with `no running compute is the primary`.
- **Cause:** A starting node checks `Condition::VacantOrLastWriter` once, and stays a replica if another writer is active.
  For its first second, a log leader reports any writer as active, even one that is recorded as closed (`get_writer_state`).
- **The same mistake,** by the code: a `primary` node that starts within a second of another writer's last heartbeat.
- **Fix:** The log [remembers a writer's own close](../sqlite/short-open-fails-after-log-election.md). For an embedded writer that only exited, the starting node repeats its check for 1.5 s.
- **Cost:** Beside an active embedded writer, a `primary` node becomes ready 1.5 s later.
- **Tests:** `starting_primary_waits_for_the_expiry_of_an_embedded_writer` fails without the fix. `tests/bugs/manual/restart_leaves_no_primary.py` uses real processes.
