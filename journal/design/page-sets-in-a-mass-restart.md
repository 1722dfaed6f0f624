# Page sets in a mass restart

All figures are from a 32-vCPU Intel Xeon (Emerald Rapids) VM that ran nothing else, with under 0.03 stolen cores and no TLS. No answer was wrong.
Nothing was run on separate machines.

## Where the time went

`porthold bench mass-restart --set interface=client --set load_threads=2 --set duration=11s` at c2db3aff, **built without LTO**, one run.
776 queries failed, and commit p99 was 148 ms.

| Part | Measured | Limit | Computing or waiting |
|---|---|---|---|
| The last of 40 sets has arrived | 1.8 s; the first 0.8 s | 0.3 s to merge, and 0.3 s to copy 665 MB on two cores | On each follower's one worker, beside Raft and all log reads |
| Log reads in the first 2 s | 105,000, of which 3,683 failed. Late replies closed 686 windows | The log served 70,000 a second when it sent no set | Waiting for that worker |
| A failed log read | It waited for a page service that was 2 GiB behind | | The first error of the run |
| Commits over the limit | 35,000 | | Waiting for the same worker |
| Fetches | 103,000 a second for 2 s | The injected 100,000 | The page service's queue |

A later profile, with LTO, gave the cost of the 40 sets: 0.6 core-seconds to send them, 0.6 for two merges, 1.8 to verify them on the replicas, and
about 0.3 to receive them. A log read costs the log about 19 us, of which the index takes 5. Most of the rest is the kernel, at one to two reads a frame.

## Options

One build chose among three by a file, and the fleet restarted cold every 8 s, 2 GiB behind. It had LTO, and the retries below. Only a run's first restart
merges the whole window. `client` had its log on the disk, and `resp` on tmpfs. Each figure is one restart.

| Option | Interface | Failed log reads | Closed windows | Commits over the limit | Failed queries | Query p99, 5 and 6 s later, ms |
|---|---|---|---|---|---|---|
| On the workers | `client` | 3 (first) | 23 | 6,498 | 807 | 17, 17 |
| | `resp` | 0; 0 | 84; 49 | 8,551; 6,449 | 824; 840 | 32, 22; 25, 18 |
| **On threads of their own** | `client` | 2; 0 | 4; 4 | 340; a stalled disk | 451; 152 | 14, 14; 14, 13 |
| | `resp` | 1 (first); 1 | 2; 3 | 7,343; 4,976 | 1,920; 917 | 14, 13; 14, 15 |
| The same, and loaded 2 to 8 s later | `client` | 11; 9 | 115; 0 | 3,369; 63 | 865; 408 | 39, 20; 33, 14 |
| | `resp` | 2; 0 | 3; 16 | 1,994; 2,797 | 1,000; 1,033 | 20, 18; 51, 18 |

**With LTO and the retries, few log reads failed even on the workers.** So the first table overstates what the threads gain, and the runs differ more than the options do.
What the threads do give is a worker that keeps its windows open, and a cost that TLS cannot add to. The failed queries now wait for fetches in all three.

**Threads of their own.** A page set's connection is `TrafficClass::Background`, which rebuilds already used for its window of 512 KiB. From protocol version 8 its
client sends that class before the HTTP/2 preface, as the writer does, and a log node moves the connection to a thread that is not pinned. The TLS handshake stays
on a worker, and the records move. They keep the normal priority, since sets end an overload (invariant 14). The window limits one set to 25 MB/s at a round trip of 20 ms.

**Loading later lost** (`experiments/prototypes/page-set-delay.diff`). A set costs as much as about 8,000 log reads, so a compute waited for that many, for a queue at the
log, or for 2 to 8 s. It moved 1.3 core-seconds out of the replicas' first 2 s, and I expected fewer failures. But the replicas' cores were not the limit then,
the log's workers ran at 100% for longer, and the sets arrived in the seconds that the scenario holds to 25 ms.

| Rejected without being built | Reason |
|---|---|
| Through the relays | It moves the sending to the replicas, whose cores are scarcer, and a parent starts when its children do |
| A block of the set with each log read | 6,000 blocks cover the database, so uniform misses load the same bytes within seconds, on the workers |
| Searching the merged set before the runs' filters | Half of these reads are of changed pages, and the filters are 4% of a worker. Under 0.1% of the reads in a restart used a blocking thread |

**The merge runs in time slices.** Two merges and the starting processes filled the three cores that the log's disk writers share, for 0.6 s. With slices, the first
restart through `resp` had 2,257 commits over the limit, against 7,343. Those are single runs, and the later build had other changes.

**Port memory budgets cost nothing here.** A replica is a node, whose account is unlimited, so no set waits for a turn.

## Verifying a set

A program outside the repository decoded a set of 23 million pages with both versions in turn, on the busy machine.

| Version | Time, of the old one's 37 ms |
|---|---|
| **Eight fields summed in one word** | 0.66 |
| And the end of the unary part found without a loop | 0.60 |
| And a copy of the code for each width | 0.55 |

The last two were not worth their code.

## A failed log read

It had three quarters of the time, and any failure made the miss wait for the page service. Now:

- It has the whole time, unless the page service could catch up by the deadline at 64 MiB/s.
- After a transient error it is repeated, after 20 to 320 ms, until the page service has the change. The dispatcher counts a node that failed as slow, and prefers another.
- A refusal for overload is returned. Repeating it too was the first plan, but that would bypass the dispatcher's retry budget.
- After `TOOOLD`, or if the page service's position is unknown, the miss still waits.

A page service that is stalled less than 64 MiB behind still costs a slow log read the last quarter of its time.

## 10 GiB

That filler changes 105 million of 390 million pages. It came as four sets of 21 MB, of which the default `log_memory` held two, and the others went into the window index
page by page, under the cache's lock. As one set it has 42.5 MB. With its directory that took 58.74 MB, against a budget of 58.72, so the directory's entries now have
32-bit offsets, and it takes 53.9 MB.

A node gets one set for up to 2^27 pages of runs, or fewer in a database whose pages take more bits. Any other client keeps the old limit, and never gets a larger
set from the cache, so the port's charge of 24 MiB still holds. The merge reads all stored sets at once, which by calculation adds up to 170 MB to a log node for its duration.

These sizes are from the program above. The 10 GiB scenario was not run for this entry.

A large set that exceeds the budget is cut at a page number, and every higher page counts as changed. So the share of misses that read the log grows smoothly with the lag.

## Result

`porthold bench mass-restart --set interface=client --set load_threads=2` at e7eefdd3, with LTO and with `perf` running. **It is one run,** and that build also has cheaper
replay and other changes, so it is no measure of these alone.

| Part | Measured |
|---|---|
| Failed log reads | 0 of 103,000 in the first 2 s |
| Failed queries | 13 after the restart, 11 of them on one replica, and 16 in the warm-up |
| Commits | None failed, and p99 was 16.5 ms. 2,020 were over the limit in the first 2 s, and 1,324 in the 2 s before the restart |
| The sets had arrived after | 1.2 to 1.7 s, which is no sooner than before. Reads no longer depend on it |
| Fetches | 104,000 and 99,000 in the first two seconds, against the injected 100,000 |
| Query p99 from 5 s on | 12 ms |

## What remains

- Fetches. The primary takes 46,000 of the page service's 100,000 a second, and cold replicas fetch each page 1.3 to 2 times.
- This VM's disk. In seconds far from any restart, commit p99 was 10 to 268 ms with the log on the disk in one run, and mostly 7 to 9 ms on tmpfs.
- After one restart of four, the leader was slow for 0.6 s, with appends of 5 to 52 ms while its syncs took 0.4 ms. The cause was not found.

## Tests

They were written with their code, and not run against c2db3aff.

| Test | Shows |
|---|---|
| `slow_log_read_gets_the_whole_timeout`, `failed_log_read_never_waits_for_the_page_service` | No wait for a service that is 2 GiB behind |
| `failed_log_read_is_repeated_until_the_log_or_the_page_service_has_the_records` | Either recovery ends the miss, with at most 8 reads |
| `serves_background_connections_off_the_workers_once_the_version_has_their_marker` | The thread, and that version 7 gets no marker |
| `page_set_over_the_budget_is_kept_for_its_lowest_pages` | Exact reads on both sides of the cut |
| `cached_set_serves_only_the_callers_whose_limit_it_meets` | The bound for clients |
