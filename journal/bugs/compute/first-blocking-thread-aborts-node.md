# A node aborted at a limit on threads if it had no blocking thread

A developer found it when `tests/bugs/fixed/thread_limit_aborts_replica.py` failed in three of four runs, one of them of c2db3aff. The replica logged `OS can't spawn worker thread` and aborted.

**Cause.** If Tokio cannot start a thread for blocking work, it queues the work when its pool has a thread, and otherwise panics. An idle thread leaves the pool after 10 s, so the script's result depended on timing.

**Fix.** A node's main runtime starts one such thread at once, and never ends an idle one. The other runtimes [followed](thread-limit-aborts-node.md).

**Test.** The same script, which then passed six runs of six.

**Cost.** The main runtime keeps as many idle threads as it has ever used at once.
