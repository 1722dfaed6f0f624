# Balances and time bounds under restarts (93db098)

Found, both by reading: [a restart with no primary](../bugs/compute/stopped-writer-leaves-no-primary.md) and [an intact copy that fails](../bugs/page-service/old-epoch-fails-restored-copy.md).
No run lost a commit or returned a wrong or stale balance.

## Held

| Test | Count |
|---|---|
| Rust commits, and Rust and RESP reads, against a serial model: values, `page_lsn`, conflicts, order, `LATEST`, `max_staleness`, monotonic nodes, pins, early `TOOOLD` and the client's deadlines | 9 runs, 217 faults (21 of all nodes), 12.0 million outcomes (up to 76,751 a second), 220,770 resends, 3.3 million reads. A planted loss and a planted stale read were detected |
| Three SQLite processes that trade the role: balances, failed writes, and the staleness of each kind of read | 5 runs, 152 faults, 8,477 commits, 53,415 reads |
| `history_load.py`, in nine profiles besides `forget` | 9 runs |
| A whole shard and a replica down or paused for 1,100 promotions, under a pin, once after a restore | 3 of 3 read right |
| A page copy down for an import and 1,100 epochs | 1 of 1 served |
| A primary keeps its role through a log outage of 6 to 14 s, beside a candidate | 45 of 45 |
| Without the log: the last `MIN` read, a timeout's excess, and a cut-off primary's claim | At most 4.91 s, 80 ms and 4.87 s |
| Commits resume after a killed and a paused log leader, and a killed and a paused primary, twice each at a load average under 50 | At most 0.15, 0.49, 0.43 and 1.27 s |

One more Rust run is not counted: its checker took a conflict's LSN for the end of its record. Its seed passed after the correction.
Six SQLite runs ended with errors of their harness.

## Leads

The load average was mostly 130 to 630.

- In `forget` (seed 9110, with restarts of all nodes), 11 of 104 requests failed after the faults, the three shown with `OVERLOADED`. That breaks its recovery check.
  The load average was 200 or more, and the same command passed at under 50.
- In 5 of the 9 Rust runs, RESP replies came over 0.2 s after their timeout. The one run that ended on a quiet machine had none.
- One open with `takeover=1` after a restore was refused with "add takeover=1". It may have lost a race with the starting `primary` node. It did not repeat.
- By reading: since 3992265, `role=primary` with a timeout under 1 s is refused just after a log election, if the last writer was a node that has stopped.
- Not checked: the overload targets, the memory and disk rules, the restart of 40 replicas, and the promises of the embedding API and most commands.
