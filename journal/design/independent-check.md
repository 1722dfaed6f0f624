# The independent check

The simulation and `porthold bench` were written together with the code that they check, and neither
can cut a machine's power. This check was made by a model that wrote none of the product, with its own
client and checker, on separate machines.

**Result: no acknowledged commit was lost and no answer was wrong.** One run was inconclusive through
the checker's own fault, and was repeated. The [final runs](#final-runs) were on commit `6f69f57`, after the last fix.
[The release check of 0.5.0](#the-release-check-of-050) is at the end.

## Promises, and how each is checked

`tests/independent/record.py` sends transfers (`ADD`, `ADD`, `WRITE`; one in 16 has a `CHECKMIN`) over 100,000
pages with log-uniform popularity, and reads on every compute with `LATEST`, `MIN token`, `MIN 0` and `AT`.
It never resends silently. `check.py` replays the acknowledged commits in LSN order.

| Promise | Check |
|---|---|
| P1: exactly the changes up to L | The bytes and `page_lsn` of every slice equal the model, also at old LSNs and inside a record |
| P2: an acknowledged commit is never lost | The same, and a final read of every page after `CACHE.CLEAR` |
| P3: no regression | `MIN` is at least its token. No compute goes below an LSN that it returned earlier, across restarts |
| P4: wait or fail, never an older copy | P1 under lag and with the services down. The slowest error took 1.01 s, with `TIMEOUT 1000` |
| P5: caches change speed only | P1 with 65,536 frames for 100,000 pages, and warm and cold restarts |
| `LATEST` is linearizable | It is at least every LSN that any client received before it was sent |
| Commits are atomic and serializable | LSNs are unique and in real-time order, and each `CHECKMIN` holds in the model |
| An id commits at most once | Each batch repeats an acknowledged id, which must get its first LSN |
| Only `UNKNOWN` or a lost reply is ambiguous | A refused commit is never resent, so it would change a balance if it had run. Ambiguous ids are resent until they settle |
| A deposed primary acknowledges nothing | Every compute gets new commits all the time, and clients can reach it while it is cut off |
| Past the failure budget, nodes refuse service | No acknowledgement until a disk is put back, and the history is unchanged afterwards |

Runs 1 to 5 checked only those. The final runs added these workloads, which run beside the transfers:

| Promise | Check | File |
|---|---|---|
| With `SINCE`, a forgotten id does not run again | Every batch repeats one of the run's first ids, until over 4 million commits have followed it. It must get its first LSN or an error | `transfers.py` |
| `LATEST` reads that share a confirmation are linearizable | Pairs of reads are written while earlier ones wait, and each is checked against its own send time | `transfers.py` |
| `DISCARD`, and whole pages | A chain of random `WRITE` and `DISCARD` commits over 2,048 pages, whose checksums and `page_lsn` must equal the model, also at old and pinned LSNs | `chain.py` |
| A pipeline behaves as if serial | Each commit of the chain depends on the one before. Reads between them see the earlier ones and no later one, and a true `CHECK` never conflicts | `chain.py` |
| Pins are durable, and keep their LSN readable on every node | A renewed pin stays listed, and gives no `TOOOLD`, for five times the retention period. It is then removed or left to expire | `retention.py` |
| `TOOOLD` comes only after `retention`, and does not depend on the cache | Each refusal is compared with the time of the last commit at or below its LSN. Once any node has refused an LSN, a compute that has since answered `LATEST` must too | `retention.py` |
| A connection that moves between threads keeps its state | Bursts of 40,000 `ECHO`s make the port move it. Its id, RESP 3, its read-only access, an open `MULTI` and the order of replies must survive | `sessions.py` |
| SQLite: durable, atomic, and a snapshot is a prefix | Writers take over from each other every 4 s and are killed. Three reader processes use `session`, `latest` and `porthold_wait`. The final ledger is the model | `sqlite_payments.py` |

Not checked here: whether a `CHECKMIN` conflict was justified, `CHECKLSN`, that an expired pin is removed, and that an error
arrives by its deadline, which is only reported.

### Each check can fail

`mutate.py` falsifies a passing history once for each of the 36 checks, and each reported its violation. The new checks were
also run for 18 s against a build with one deliberate break at a time, which was never committed:

| Break | Violations, of the cases checked |
|---|---|
| The horizon ignores pins | 852 of 909 |
| The horizon ignores `retention` | 1,407 of 8,523 |
| A cached page is read below the horizon | 473 of 4,105 |
| Replay leaves discarded pages in the cache | 1,204 of 11,002 |
| `SINCE` is ignored, with 10,000 ids remembered | 7,928 of 21,302 repeats. None with that limit alone |
| A running confirmation also covers later input | 78 of 34,155 |
| A moved connection forgets `MULTI`, or its handshake | 3 of 956, and 984 of 1,007 |
| SQLite ignores `consistency=latest`, or the token | 1,858 of 2,529, and 1,805 of 2,899 |
| A confirmed read no longer passes the confirmed LSN | None, rightly: the confirmation has already waited for that LSN |

## Setup

Nine virtual machines (AMD EPYC, 2 ms or more for a round trip, traffic through user-space tunnels): three
log nodes and two page nodes with 2 cores each, three computes with 4, and a client with 8. A power loss kills
the processes without closing their connections, and drops the unsynced writes. TLS and tokens were on.

```sh
porthold init --primary-host P --replica-hosts R0,R1 --log-hosts L0,L1,L2 --page-hosts G0,G1 --listen 0.0.0.0 \
  --replicas 2 --candidates 1 --cache-size 512MiB --set log_retention=20s   # then `candidate = true` on primary
porthold credentials
porthold node --cluster cluster.toml NAME --data-dir DIR --allow-faults [--create]
python3 tests/independent/record.py cluster.toml history --commits-per-second 30000 --seconds 102 --first-page 2000000
python3 tests/independent/check.py history
```

Runs 1 and 2 used commit `c1c7fe0`. In runs 3 and 4, restarted nodes ran `c9f5870`. Each fault was applied
once unless the table lists several figures. An outage is the longest time without a new acknowledgement.

## Run 1: failover

30,000 commits/s were offered, and 23,700 achieved on average, outages included: a writer waits for its batch.
2,421,185 commits, 123,500 reads, no violation. The replica that was never faulted had no gap over 0.3 s in its
`MIN` reads.

| Fault | Commit outage | Target |
|---|---|---|
| Power loss of the primary | 1.02 s | 3 s |
| Primary paused | 1.30 s | 3 s |
| Primary cut off: both ways, outbound, inbound | 1.50, 1.45, 1.48 s | 3 s |
| Log leader killed, twice | Under 0.3 s | 2 s |
| Log leader paused, twice | 0.55, 0.49 s | 2 s |

## Run 2: power loss, partitions, lag and lost disks

10,000 commits/s. 1,612,865 commits, 207,657 reads, no violation.

| Fault | Commit outage |
|---|---|
| Power loss of each log node in turn | 0.51, 0.49, 0.41 s |
| Power loss of all three, restarted after 2 s | 2.99 s |
| Power loss of one page node | Under 0.3 s |
| Power loss of both, restarted after 2 s | 2.5 s, but for commits that hit the cache |
| Power loss of all eight nodes, restarted after 2 s | 4.32 s |
| Each log node cut off in turn, with no pause between | 0.44, under 0.3, 0.67 s |
| One-way partitions from and to a log node | 0.56, 0.76 s |
| A log node, a page node and a compute cut off from the rest | 0.54 s |
| A replica cut off from the log for 7 s | Under 0.3 s. It refused `MIN` after 5 s |
| Page ingest stopped for 22 s, with a warm and a cold `SIGKILL` restart of a replica | Under 0.3 s |
| `SIGKILL` of all three computes during that lag, restarted after 1 s | 3.98 s |
| A log disk and a page disk wiped, twice, after the log was truncated | Under 0.3 s, 0.48 s |

## Runs 3 and 4: full disks, and past the budget

10,000 commits/s. The disks were filled until `write` failed with `ENOSPC`.

| Run | Fault | Behavior |
|---|---|---|
| 3 | One log disk full | The node became `failed`, and commits went on. A restart repaired it |
| 3 | All three full, then power loss of all three | `OVERLOADED` for the 14 s until space was freed |
| 3 | One page disk full | The node reported `failed`. No read failed |
| 3 | Power loss of all three log nodes, one returning with a disk 8 s old | Outage of 1.85 s |
| 4 | Two log disks lost; then both nodes also started with `--create` | No acknowledgement for 16 s. `MIN` reads stopped after 5 s. Commits resumed within 1 s of putting one disk back |
| 4 | Both page disks lost, after the log was truncated | Misses timed out until one disk was put back |

Run 4 had 474,172 commits, 68,137 reads and no violation.

**Run 3 failed its check, and the faults were wrong.** It was meant to end with run 4's faults. The old disk had
been copied back without `sync`, so the next power loss emptied its files. That made three lost disks, and the
log rightly refused service with only one put back. By the time a second was, the writers had given up on 387
ambiguous commits, most of which then committed. The checker reported them, and 639 slices that differed from
its model. All 639 were in the final read-back, on pages of those 387 commits. So the run is no evidence for those
pages' last commits, although it shows that the checker can fail. Run 4 repeats its last part.

## Run 5: the repeat after the fixes

Commit `03a1598`, on the same database. 30,000 commits/s were offered, and 20,500 achieved on average, outages
included. 2,053,696 commits, 97,479 reads, no violation and no panic.

| Fault | Commit outage |
|---|---|
| The primary: power loss, pause, inbound partition | 1.04, 1.46, 1.57 s |
| Power loss of each log node, which was the leader each time | 0.48, 0.55, 0.46 s |
| Power loss of all three, restarted after 1 s | 1.59 s |
| The log leader and a page node cut off | 1.00 s |
| Page ingest stopped, with a warm `SIGKILL` restart of a replica | Under 0.3 s |
| Power loss of both page nodes during that lag, restarted after 1 s | 1.51 s |
| The log leader's disk wiped, then a page disk | 0.45 s, under 0.3 s |
| The log leader's disk full for 4 s | `OVERLOADED` for 4.03 s |

## Final runs

Commit `6f69f57`. **No violation, no panic and no line of level `ERROR` in any run.** The machines were as above, with 4 cores for the
page nodes and a tenth machine for the SQLite processes. Their database had its own log and page nodes on the same machines, so it met
the same faults. The settings were `cache_size=256MiB`, `retention=5s`, `max_staleness=2s` and `log_retention=20s`, and 30,000
commits/s were offered. The runs on one machine are `tests/independent/run`, on 8 cores.

| Machines | `roll_forward` | Seconds | Commits | Reads | `TOOOLD`s | Moved connections | SQLite commits | SQLite snapshots |
|---|---|---|---|---|---|---|---|---|
| Ten | On | 270 | 5,811,219 | 518,997 | 45,170 | 2,532 | 16,593 | 72,805 |
| Ten | Off | 140 | 2,777,635 | 224,592 | 17,180 | 885 | 7,159 | 35,377 |
| One | On | 33 | 34,167 | Over 163,211 | Over 10,626 | 180 | 7,068 | 8,900 |
| One | Off | 33 | 24,255 | Over 105,279 | Over 7,562 | 263 | | |

The first run also checked 29,975 repeats of forgotten ids, 19,503 pinned reads past retention and 93,433 discarded pages.

| Fault | Commit outage | With `roll_forward` off |
|---|---|---|
| Power loss of each log node, which was the leader each time in the first run | 0.50, 0.52, 0.55 s | 0.50, 0.47, 0.51 s |
| Power loss of all three, restarted after 2 s | 3.16 s | 3.25 s |
| The primary: power loss, pause | 1.05, 1.31 s | 1.16, 1.37 s |
| The primary cut off: both ways, inbound, outbound | 1.43, 1.41, 1.32 s | 1.63 s, inbound |
| A log node cut off: both ways, outbound, inbound | 0.48, under 0.3, 0.65 s | |
| A log node, a page node and a compute cut off together | 1.45 s | 1.90 s |
| The log leader paused | 0.50 s | |
| A log disk wiped, and later a page disk | Under 0.3 s | |
| Power loss of both page nodes, restarted after 2 s | 2.35 s | |
| Both page nodes cut off from the log for 10 s, with a `SIGKILL` restart of a replica | Under 0.3 s | Commits and reads that missed on a changed page failed until it healed |
| Power loss of all eight nodes, restarted after 2 s | 6.39 s | 5.29 s |
| A replica cut off from the log for 8 s; a page node paused | Under 0.3 s | |
| `SIGKILL` of all three computes, restarted after 1 s | 3.70 s | |

The first schedule had also passed on `ee1de22` and `7f1efe1`, with 6,064,289 and 5,637,005 commits, apart from the error code in the
last finding below.

## Findings

| Finding | Action |
|---|---|
| `init --candidates 1` does not make `primary` a candidate. After one failover, the deployment in `docs/guide/` has no node that takes over | The page now says to set it |
| A disk that is copied back without `sync` counts as intact until the next power loss | The page now says to sync it |
| The page promised `OVERLOADED` before a log disk fills. If another program fills it at once, the node can become `failed` first | The page now says so |
| One full log disk stopped all commits in run 5, although two nodes had space | Open. `docs/internals/log-service.md` states this rule |
| A replica that is cut off from the log, but not from the page service, took 0.5 s for many reads. That is the half of its timeout that a miss gives to the log. Why those misses asked the log was not established | Open. It costs time only |
| With every compute restarted, commits resumed 2.7 s after the plain replica served again. Loading the 4 million commit ids is the likely cause | Open. A running candidate already holds them |
| A timed-out `porthold_wait` or `porthold_execute` gives `SQLITE_ERROR`, which `docs/guide/sqlite.md` did not list | The page now lists it. See [changed-tests.md](changed-tests.md) |

## Review of five changed fault tests in `porthold-log`

| Test | Change | Verdict |
|---|---|---|
| `a_node_that_stops_ingest_gives_up_leading_and_later_catches_up` | `lsn == 17` became `<= 17` | **Weaker:** a node that lost its log would pass. Restored, with a wait for that LSN before the fault |
| `acknowledges_nothing_while_two_disks_have_failed` | `lsn == end` became `<= end` | **Weaker** in the same way, and restored in the same way |
| `a_leader_without_a_majority_answers_no_status` | A long election timeout | Stricter: stepping down can no longer hide a status given without a majority |
| `survives_torn_writes_on_every_node_at_once` | Keeps seven zero bytes after the last nonzero one | As strict. The old test could cut a synced frame on all three disks, which is past the budget |
| `an_old_disk_does_not_vote_until_it_has_heard_from_both_others` | Stops the lagging node's ingest instead of cutting its links | Stricter: a healed link delivered the missing entries |

`two_streams_of_one_writer_append_each_record_once` also got the long timeout. It injects no fault, and its
assertions are unchanged.

## The release check of 0.5.0

Commit `11ac463d`, with `tests/independent/run-all-tiers SEED 120` on 28 cores of one shared VM. Its load average was 160 to 300, so
the rates are low and timings mean nothing. **No run had a violation, but two of the twelve failed for other reasons.**

Reads and commits are those of the history that survives the restore. Those of the lost phase are checked too. The other columns
cover the whole run, and the columns from "SSD" to "Rolled forward" count the misses that each source served.

| Seed | Workload | Result | Reads | Commits | Faults | SSD | Peer | Previous owner | Fetched | Rolled forward | MB relayed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 21 | `page` | Passed | 63,552 | 9,270 | 303 | 19,752 | 59,771 | 6,813 | 76,047 | 2,044 | 98 |
| 21 | `sql` | **Failed** | 26,494 | 1,231 | 278 | | | | | | |
| 22 | `page` | Passed | 68,763 | 8,712 | 297 | 18,109 | 61,301 | 8,311 | 74,265 | 1,958 | 90 |
| 22 | `sql` | Passed | 12,786 | 422 | 302 | 5,716 | 17,867 | 5,933 | 25,686 | 76 | 281 |
| 23 | `page` | Passed | 111,419 | 22,048 | 303 | 39,251 | 127,928 | 11,318 | 110,998 | 7,154 | 188 |
| 23 | `sql` | **Failed** | 22,771 | 839 | 315 | 11,692 | 40,729 | 8,552 | 38,470 | 123 | 259 |
| 24 | `page` | Passed | 127,021 | 23,702 | 314 | 49,568 | 144,962 | 9,454 | 121,029 | 4,756 | 173 |
| 24 | `sql` | Passed | 26,793 | 1,072 | 304 | 18,340 | 47,178 | 8,405 | 41,240 | 100 | 249 |
| 21, after the fix below | `page` | Passed | 107,115 | 17,754 | 324 | 48,080 | 124,421 | 10,162 | 108,672 | 5,340 | 169 |
| 21, after it | `sql` | Passed | 22,325 | 709 | 324 | 14,358 | 35,605 | 7,484 | 33,749 | 72 | 263 |
| 25, after it | `page` | Passed | 171,867 | 33,460 | 327 | 78,764 | 210,212 | 11,581 | 145,535 | 7,317 | 249 |
| 25, after it | `sql` | Passed | 33,171 | 1,356 | 319 | 25,536 | 60,185 | 8,732 | 41,967 | 107 | 249 |

**Seed 21 of `sql` deadlocked in the check's own faults.** A wiped page node was not ready after 90 s, because a lag fault had stopped
its ingest. The wipe held that node's lock. A restart of every node held the replicas' locks and waited for it, and the lag fault
waited for the replicas' locks before it would end. Restarts now lock the page nodes first. No fault, limit or check changed.
The run's counters were lost. Its cluster was started again from its directories and read back, and both histories passed every check.

**Seed 23 of `sql` had no embedded write before the restore,** which the check requires. Both takeovers of that time failed: one lost to
a concurrent `promote`, and the other met a log with two recovering nodes. The check is unchanged. An embedded primary lives for
2 to 3 s, so it is the least tested writer: the surviving histories of the five completed runs have 4 to 102 of its commits.

`tests/independent/run`, `directed.py` and the new `failure_budget.py` passed. Each of the last one's five checks reported a violation when
its fault was left out, or its import was altered. Its first run failed because it expected Redis's `WRONGPASS` for an old token,
where the protocol reference says `NOAUTH`. `fleet.py`, `forgotten_ids.py` and `backed_up_ids.py` were not run.

### A limit on threads

`11ac463d` handles the failure of two calls that start a thread. To test it, one node was forbidden new threads with `RLIMIT_NPROC`, before
or during 45 s of transfers and reads, and again after each restart. It then got `SIGTERM`. The eight runs had 27,461 commits and
134,396 checked balances, including a final read of cold caches. None was lost or wrong.

| Node | Aborts under load, if limited while idle | If limited while busy | At `SIGTERM` |
|---|---|---|---|
| The primary, with an SSD tier | 5 | 3 | Aborts |
| A replica with an SSD tier | 6 | 0 | Aborts |
| A log node | 0 | 0 | Aborts |
| A page node | 0 | 0 | Aborts |

### Open findings

| Finding | Cause | Script |
|---|---|---|
| Every kind of node can still abort at a limit on threads | Tokio's `spawn_blocking` panics if its pool is empty and no thread can start. Idle threads end after 10 s. The page node's `Follower::new` also calls `thread::spawn`, which was only read | `thread_limit_aborts_node` |
| At that limit, opening embedded SQLite aborts the application | `run_outside_runtime` calls `Scope::spawn` | `thread_limit_aborts_sqlite_open` |
| An open with `takeover=1` that loses to another promotion is told to add `takeover=1` | `acquire_primary_role` has one message for both modes | `lost_takeover_advises_takeover` |
