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

## Limits

- Nothing checks that a change of a message or a file raises the version. The test patches today's tree, and does not run the previous release's binary.
- A program of the release after next offers 8-9, so a node that has 8 and is not finalized accepts it.
- The client library speaks RESP, which has no version, and is not counted.
