# Rolling upgrades

## Problem

Each release so far spoke one protocol version, so each upgrade stopped every node. Speaking two versions is not enough: a new node must also write
nothing that its predecessor cannot read, for as long as the operator may roll it back.

## Decision

Each node has a **cluster version**, in the file `cluster-version` of its directory. It offers the range from that version to its build's newest, and a
connection takes the **oldest** common version, where [the first design](version-negotiation.md) took the newest.

| Ends | Ranges | Result |
|---|---|---|
| Old and new build | 7-7, 7-8 | 7 |
| Two new builds | 7-8, 7-8 | 7: nothing new is used before `finalize` |
| One of them finalized | 8-8, 7-8 | 8, so `finalize` need not reach all nodes at once |
| Finalized and old build | 8-8, 7-7 | Refused |

A program has no cluster version. It offers its build's range, and so follows the nodes.

| Where the version could live | Verdict |
|---|---|
| A key of the cluster file | An edit and a reload on every machine, and one stale copy lets an old build start on new files. Rejected |
| A record in the log | Replicated, but a node needs it before it opens its files or connects, and a restore would turn it back. Rejected |
| Learned from a peer's preface | No extra message, but the preface precedes the token, so any client could finalize a cluster. Rejected |
| A file on each node, set by `finalize`, and copied from the log nodes' status by a node that lacks it | Chosen. The poll runs only while a build is ahead of its cluster version |

A connection keeps its version, so an old embedded compute would go on receiving the log after `finalize`, with records that it cannot read. Nodes therefore
count the open connections of older builds, and `finalize` refuses while there are any. The first run of the test failed on that check: a compute notices that a
membership watcher has exited only with its next heartbeat. `finalize` now waits 3 s.

## The test build

| Option | Verdict |
|---|---|
| A run-time switch | The "old" binary would contain the new code, so a rollback would prove nothing |
| A Cargo feature | Test code in three crates of the product |
| A patch on a copy of the tree | Chosen. It also shows how to make such a change. It costs about a minute of CI, and must follow edits to the lines that it touches |

## Measured

At a sixth of the intended commit rate, on a 32-vCPU machine at a load average of 70 to 95, with release builds of c41a1cd8 and two replicas:

```sh
python3 tests/upgrade/rolling_upgrade.py target/release --commit-rate 5000 --query-rate 2500 --cache-size 512MiB \
  --timeout 5s --warmup-seconds 20 --duration 60s [--baseline]
```

| Run | Changes took | Failed in the first load run | Its fetches |
|---|---|---|---|
| Baseline, three times | | 0 | 893,176, 885,769 and 910,944 |
| The whole test, twice | 95 and 83 s | 0 | 986,706 and 1,014,285: +10% and +13% |
| Without the spare replica and the last restarts | 62 s | 0 | 1,012,518: +13% |

The aim was at most 10% more fetches, and **it is missed** when three restarts of every node fall within one minute. In the last run the replicas
prewarmed or took over 185,000 pages, against 14,000 in the baseline, which exceeds the whole rise. Those pages come from the other replica. [Half of the rise](../leads/tester-rotation.md#why-restarts-raise-fetches) had another cause, which is fixed.

The last row's second load run, which began after the changes had ended, failed 40,651 of 399,454 queries and 8,765 commits. Its generator was 1.6 s late at p99, and no
node logged an error, so the shared machine is the likely cause. The other runs failed nothing.

### At the full rate

At 40cf41d6, on an idle 32-vCPU machine. The baseline and the test ran at once, on 16 cores each, with `--commit-rate 30000 --query-rate 10000 --cache-size 512MiB --timeout 5s --warmup-seconds 20 --duration 65s`.
No request failed, of 1,698,953 queries and 2,551,724 commits in each run. The harness marked the three tests and the first baseline invalid, and the script did not print why.

| Pair | Changes took | Query p99, ms | Longest pause of commits, ms | Baseline's fetches | Rise, as counted | With the lost counts |
|---|---|---|---|---|---|---|
| 1 | 57 s | 15, 31 | 85 | 4,475,645 | 7.6% | 12% |
| 2 | 56 s | 13, 29 | 115 | 4,464,364 | 8.4% | 12% |
| 3 | 55 s | 13, 27 | 230 | 4,465,446 | 7.5% | 11% |

The counted rise looked like a pass. But a page node's restart loses its count since the last sample: the timeline had seconds of 4,000 fetches among seconds of 75,000. The last column interpolates those.
The script now takes the larger of the page nodes' and the computes' count for each second.

**So the goal is still missed, by one or two points,** with four restarts of every node in one minute. Each round costs about 130,000 fetches, or two seconds of the usual load, and the rise is all the replicas'.
The working set exceeds both caches together, so while one replica is down the other serves all keys from half of the memory, and the handover evicts its own pages. Skipping the handover before a restart that keeps its shared memory
might save a part, but a stopping node cannot know that it will return. That was not built.

## An old node that starts during `finalize`

It passed the check, and kept its connections. A connection now remembers its peer's versions, and every read and write fails once the cluster version exceeds them. That also disconnects the programs that `--force` ignores.
Closing every connection of the old version instead would also have closed those between new nodes, all at once.

`finalize` reaches the nodes one by one, so a node that it has not reached yet can still forward a new record. The old build then refuses it as "malformed record of kind", and applies nothing. A first phase that
disconnects old builds everywhere would close that interval, and belongs to the first release that adds a kind of record.

## Limits

- Nothing checks that a change of a message or a file raises the version. The test patches today's tree, and does not run the previous release's binary.
- A program of the release after next offers 8-9, so a node that has 8 and is not finalized accepts it.
- The client library speaks RESP, which has no version, and is not counted.
