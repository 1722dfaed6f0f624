# Rotation, upgrades, load balancers and `top`

Everything ran on loopback, on a 32-vCPU machine at a load average of 130 to 205, with a release build of about `2e32f5e7`.

## Rotation

Eight nodes on three addresses, each address with its own copy of the credentials, and the clients with theirs. One sequence of three rotations had: steps out of order and
repeated, `SIGKILL` at a `rename` of each step, CRLF files, five truncated files, two nodes down with `--force`, and five restarts.

| Load | Result |
|---|---|
| `porthold bench` through the client library | 75,733 queries and 38,265 commits, none failed or wrong |
| SQLite with `node=`: a writer, a reader, and a reader that reopens each time | 1,554 rows, none lost. 44 statements failed while a node had an empty `accepted.tokens` |

The operator was never locked out. No log and no `status --json` had a token. Three bugs are fixed:

- **An interrupted step left its temporary file**, which can hold `ca.key` or `rotation.key` under a name that a copy would not exclude. The next run now removes it.
- **A truncated `accepted.tokens` was valid.** A poll during a copy revoked the old tokens for a second. A node now waits until changed files have been the same for 250 ms.
- **`switch` refused CRLF copies** that the nodes had loaded, so only `--force` went on. The digest now ignores whitespace.

The SQLite sequence ran again after the fixes. No temporary file remained, and `switch` accepted the CRLF files. An `accepted.tokens` that stays empty still revokes its tokens.

## `finalize`

With unoptimized builds, at 50 commits/s and 50 queries/s a replica, no request failed. With a log node down, `finalize` changed nothing, also with `--force`.
A log node that was rolled back between the check and the calls refused the version while the other seven took it. That error lacked the warning not to roll back, which every
error of that phase now has. The node kept running, and followed by itself once it had the new release again.

## `READONLY` closes no connection with a reply pending

96 connections pipelined commits at depths of 1 to 400 through 8 promotions, 24 of them through `examples/haproxy.cfg`, and a third read their replies 3 s late. Every connection
ended with a clean EOF. Of 77,765 applied commits, 77,754 had an LSN as their reply, and the other 11 were covered by their connection's `UNKNOWN` replies.
`SLOWLOG` refused bad arguments, and `RESET` and `CONFIG SET` with the read-only token.

## Naming a fault blind

```sh
benchmarks/blind-diagnosis.sh target/release/porthold answers --set commits_per_second=3000 --set queries_per_second=2000 --set duration=20s
```

The tester was a model, and named **8 of 9** faults from one frame: disk 3 of 3, starved 2 of 3, and cache, fetches and lag 1 of 1 each. Five more rounds do not count: the script hid the
frame in four, and the tester saw the fault's name in one. In the miss, `top` named no cause, and the load was at a tenth of its reads. That run's duration was 17 s, so it may have ended.
At this load average, 7 of the 9 frames also named starvation or slow fetches that were not injected, so the choice took a comparison of the figures.

## Why restarts raise fetches

Two replicas of 128 MiB, 1,500 commits/s and 1,000 queries/s each, with four restarts in 30 s. One run each:

| Restart | Fetches | Against no restart | Taken over | Dense extents |
|---|---|---|---|---|
| None | 193,420 | | 0 | 0 |
| `SIGTERM` | 235,803 | +22% | 54,448 | 27,602 |
| `SIGKILL` | 221,770 | +15% | 3,038 | 17,350 |
| `SIGTERM`, `peer_reads=false` | 254,636 | +23%, against 207,130 | 0 | 39,537 |
| `SIGTERM`, `readahead=false` | 214,841 | +11%, against 193,895 | Not recorded | |

- **The pages taken over are the handover's**, and come from the other replica, not from the page service. A list may evict half of a cache, and the working set exceeds both caches, so
  most lists reach that limit: the logs show three loads for each restart, of up to 7,680 of 15,360 pages.
- **Half of the rise was [dense extents](../design/dense-extents.md).** Their fixed total is meant for a cold cache, and each process had a new one, although it had kept its pages. Those now count toward the total.

At 100 commits/s and 500 queries/s a replica, one run each, four restarts with `SIGTERM` raised 65,896 fetches to 90,093 before that change (+37%), and to 72,718 after it (+10%).
The dense extents' loads fell from 20,867 to 148. The rolling upgrade was not measured again.

## Leads

- By reading: a draining replica's last periodic list and its final one are both loaded, so together they can evict more than half of a cache.
- The restarts above failed 30 to 2,202 of 83,950 queries in four runs of five, and the runs without restarts none. Those examined were timeouts of 1 s, with a p50 of 20 to 50 ms on the saturated machine. An idle one must show whether they remain.
- A token file that stays truncated to 16 characters or more is a valid token. An `accepted.tokens` that stays truncated revokes the rest. The next step's check reports both.
- SQLite reports a refused token as "attempt to write a readonly database", also for a read.
- An interrupted `finish` is refused until its files are copied, and then completes.
- A node of the earlier release that starts between the check of `finalize` and its calls keeps its connections. It could then receive log records of a new format, which the test build does not have.
