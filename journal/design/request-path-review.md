# Independent check of the rewritten request path

After `8ee919a`, most of the code between a client and a page was replaced within two hours. A model that wrote none of it read it
against the invariants, reviewed the changed tests, and ran the outside checkers. It found no wrong answer, lost commit or hang.

## What was read

| Code | The question | Why it holds |
|---|---|---|
| The log's result cache | Can a fold that starts before `after_lsn`, or ends after `through_lsn`, be wrong? | Each fold is a contiguous run of idempotent changes, and is used only if its last change is inside the interval. Truncation is checked first |
| Reading steps newest first | Can a skipped patch matter? Can an empty patch at an extent's end look like a fold? | One run of the newer patches must cover its span. A patch has at least its flag byte |
| Loads | Can a late reply, or one between the two holds of the lock, reach another load or restart this one? | A tag has a sequence number, and taking the parts closes both |
| Frame reservation | What do a resize, a wipe or a kill do meanwhile? | The odd sequence number keeps the frame from the free list, from release and from the next process |
| Cold start in old memory | Can a later process adopt an old frame? | The marker's LSN is above every log, and the generation keeps rising |
| The client library | Can a commit that may have run end in a plain error? Can a moved query change its LSN? | The flag is set before the wait, and a refusal only restores its earlier value. Every reply's LSN is checked |
| Tagged requests | Can a `LATEST` use an earlier confirmation? Can an error lose its tag? | They use no confirmation of the connection. Only an error that closes it is untagged |
| Status | Can a caller read the reply to an earlier request? | An attempt owns the idle connection, so cancelling it closes that |
| Subscriptions and relays | Can two sources leave a gap, or cut a batch inside a restore's gap? | Each source is contiguous from at or below the position. The gap's record is alone in its batch |
| Commit admission | Can a stale copy of the log's wait refuse a commit on an idle log? | Suspected, but the driver takes the lock again after it retires a batch |
| File writing | Is every file synced before its rename? Can a reader see a file shrink? | Each caller flushes and syncs. Shrinking needs a write lease on an unlinked file. Read only: no power was cut |
| `70bf27b`, `15c5dda` | Can a pin now expire earlier, or readiness be wrong? | A second clock can only delay expiry. Readiness uses the log's own test for an unfinished import |

## Defects

| Defect | Cost | State |
|---|---|---|
| A dispatcher's queue kept the ids of expired requests behind one with a long timeout | Memory for up to an hour, and too long an estimate of the wait | Fixed in `58c81ac` |
| A relay refuses only a cycle of two, where levels refused all | Three members with three orders of the cluster file fall back to the log, and try the cycle again every 4 s. Ages reached 182 ms in virtual time | Fixed in `4065032` |

## Changed tests

| Test | Change | State |
|---|---|---|
| The bounds on hedges with erratic servers and with a paused one, and 5 ms around a slow one | Lost or loosened in the move to `porthold-routing` | Restored in `58c81ac` |
| The simulation's check for leaked fetch slots | The slots moved out of its sight | Restored in `58c81ac` |
| A refusal, before any fetch, for the log's queue; the value of a changed page at start-up | Lost with the start-up gate | Restored in `b872e09` |
| The workload of a resumed server; the p90 of commits on a full link | Halved; replaced by a bound that skipped 2 s | Restored in `270e2ff` |
| `refusals_shrink_the_limit_and_retries_are_bounded` | Allows 566 fetches for 500 refused reads, not 532 | Looser, because the retry budget is. The count is exactly 566 |
| `limits_fetches_only_while_they_queue_and_replay_is_late` | Deleted with the replay throttle | No successor in `cargo test` shows that replay keeps up on a link that fetches fill |
| The egress pacer's five tests | Deleted with the pacer | None shows that appends or fetches keep a link that subscribers or a rebuild fill. [admission.md](admission.md) has benchmark cells |
| The servers' early refusals; no retry of `OVERLOADED`; log reads that avoid the leader | The rules were replaced | Their successors test the new rules |
| The harness gives commits their own connections | `chaos` no longer pipelines a read behind a commit | `chaos-relays` and the independent chain writer still do |
| `fleet.py` marks its restore | LSNs no longer repeat by default | Run `--unmarked` too, as below |

## Additions to the checker

Half of the transfer and outcome writers, half of the readers, and a new multiplexed reader on each compute now tag their requests.
An unknown or repeated tag fails the run. A socket timeout cannot tell a hang from a paused node, but a tagged connection can: the client
sends `PING` after each timeout, and a request that outlasts four answered ones is overdue. Mock servers that paused, dropped a reply and
repeated one each gave the expected verdict. `fleet.py` also requires 14 gauges to return to 0 on every node after the load.

The first runs reported 43 and 212 violations of "an expired LSN is refused". The check was wrong: its index returns 0 before any refusal,
and the new reader is the first to send `AT 0`. It now exempts LSN 0 until some LSN has been refused. The same two histories then passed,
and `mutate.py` still caught 51 of 51 mutations.

## Runs

One 32-core AMD EPYC machine under other load (averages up to 100), data in memory, an optimized build without LTO, and `bench` on 8 cores.
So these runs say nothing about speed or fsync. With that check corrected, none had a violation or an overdue request, and none that checked for leaks had one.

| Commit | Command | Commits | Reads or queries |
|---|---|---|---|
| `be4740d` | `fleet.py --seed 1 --unmarked`, before the leak check | 120,318 | 747,823 |
| `97e3333` | `fleet.py --seed 2` | 128,712 | 869,718 |
| `92f8cd5` | `fleet.py --seed 4 --unmarked` | 115,583 | 723,875 |
| `8fefdd0` | `fleet.py --seed 5` | 124,346 | 1,051,533 |
| Each of those | `tests/independent/run`, without its SQLite part's counts | 58,318 to 58,783 | 124,006 to 226,392 |
| Each, with its seed | `porthold bench chaos --set workload.interface=client` | 1.74 to 2.10 million | 325,039 to 375,845 |
| Each, with its seed | The same with `resp` | 1.40 to 1.95 million | 327,248 to 373,131 |
| `658963f` | `porthold bench chaos-relays --seed 3` | 1,092,728 | 302,367 |

A temporary script also ran for 40 s beside the recorder, on `be4740d` and, with TLS, on `658963f`. The page service was held back, and
`log_memory` was 1 MiB. Four clients sent up to 30,000 tagged commands at a time, and read late, mixed in untagged ones or disconnected.
Two others resized or cleared the caches, 7,800 times or more. Every tag of a client that stayed was answered once, and the recorder's answers
were exact. The first run had 1.1 million loads with log records and 75,000 misses of the result cache, and its gauges returned to 0.
