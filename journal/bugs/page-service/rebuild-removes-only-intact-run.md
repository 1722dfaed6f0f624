# A rebuild removed the only intact copy of a run

**Found from** [a tester's lead](../../leads/tester-record.md). Each copy had damage in a different run, after the log was truncated. The copy with a tight disk
removed its intact run to make room, and then refused the source's. Those changes were then on no disk.

**Cause.** The receiver can verify a run only once it has stored it. It also removed intact runs before `.damaged` ones.

**Fix.** It removes `.damaged` files first. Before it removes an intact run, it repeats the request, and the source verifies every run that it will send.
An interrupted rebuild also ends once the node's runs reach the log, since the copied runs may join its own.

**Test.** `tests/bugs/fixed/rebuild_removes_only_intact_run.py`, and `an_import_removes_intact_runs_last_and_only_for_a_verified_source`.

**Cost.** On such a disk, the source reads its runs twice. Two fields in protocol 5.

**Not covered.** With damage in both copies, the shard stays out of service unless their runs share a boundary.
