# Embedded computes and SQLite under link faults (399eb74)

Found: [a stale read after a reconnection](../bugs/compute/reconnected-primary-reads-stale.md) and [an interrupted promotion](../bugs/compute/interrupted-promotion-leaves-no-primary.md).
Both came from reading the code. The random runs showed neither.

## Held

Each process had its own network namespace. The faults were kills, `SIGTERM`, pauses, full, partial and one-way cuts, slow links, page lag, wiped disks and
restarts of every service. About a tenth were resets by `ss -K`, whose effect was not verified. Retention was 2 or 4 s, and most runs had their data on tmpfs.

| Test | Count |
|---|---|
| Three embedded computes and three nodes trade the primary role. Chains, `commit_after`, `submit`, dropped futures, the Rust client and RESP pipelines, with ids resent across processes and interfaces. Id tables from 500 entries | 11 runs, 388 faults, 112,476 outcomes during the load, 18,016 chains, 6,158 uses of `Commit::resume`, 38,485 reads under a lease, 2.65 million slices |
| Three SQLite processes trade the role. Two `WriterQueue`s, scripts and plain transactions, with DDL, savepoints, auto_vacuum and pages of 512 to 32,768 bytes | 12 runs, 361 faults, 111,417 commits, 1,658 unknown outcomes, 446,324 read transactions |
| `role=primary` against a live SQLite primary, under cuts, slow links and pauses | 92 steps, 131 refusals and no acceptance |

The first checker replays every outcome in LSN order. It checks bytes, `page_lsn`, conflicts, one outcome for each id, refused attempts, the order of chains and
pipelines, `LATEST`, leases, sessions and early `TOOOLD`. The second replays the final ledger. Each detected a planted lost commit.

One more run is not counted, because its harness did not settle the open ids. The checker was corrected once: it required a read under a lease to include
commits that a replica had seen but that were not yet acknowledged.

## Leads

The load average was mostly 180 to 470, so rates were low and no time bound was checked. Only 13 pins succeeded.

- From reading: after `Database::compute().promote`, connections that are already open need no lease until the process writes or opens another.
- From reading: a candidate that pauses between finding a vacancy and its claim fences a primary that has recovered.
- Not run: restores, relays, wrong clocks, disk errors, and `BlockingCompute` outside SQLite.
