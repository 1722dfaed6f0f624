# Handover: replacing replicas without cooling the fleet's cache

## The problem

Once each page is cached by one owner, a replica holds the only cached copy of its share. Replacing twelve replicas then fetches the working set twice, once
for each page's successor and once for the replacement, and a query of 5 to 12 steps exceeds 10 ms with three misses. The nodes also had no view of each other:
relays derive their tree from the cluster file, and only the client library knew which replicas were ready.

## Membership

| Option | Why not, or why |
|---|---|
| Embed the client library in each node | The same rule by construction, but `PING` cannot tell a stopping replica from a loading one, an idle client takes 1 s to notice, and nothing discovers a replica that no file lists |
| Members as log records | One agreed view, but the log becomes a coordinator, and the view cannot change during the log's outage |
| SWIM gossip | Constant cost for each node, but a change takes several rounds to spread, and the hot lists need a connection between each pair anyway |
| Each compute watches every other | Chosen. A closed connection shows a death at once. The interval grows with the fleet, so each sends at most 200 heartbeats a second |

Only the last was built. The watcher connects, so that the side that notices silence is the side that can reconnect.

**The previous owner is not remembered.** The first plan kept the last `Ownership` for a fixed time after each change. In a rolling restart the view changes every few hundred milliseconds,
so the last one is soon not the one whose caches are warm, and a replica that has just started has none. Instead each replica announces whether it is warming or draining.
The previous owners are the ready and the draining replicas, and the current ones the ready and the warming. Every node derives both from the present states.

**A deadlock.** The first version called `watch::Receiver::wait_for` with a closure that took the directory's lock, while publishing took the two locks in the other order.
One replica of four hung at start-up in the test of discovery. Such closures now read only the lock-free view.

## One mechanism for start, stop and death

A dead replica cannot be asked for its list, so lists must be sent beforehand. Given that, a stop and a start need only a fresh list: the receiver loads the pages that it now owns
through the ordinary miss path, whose copy sources ask the previous owner. Pushing images would have been a second path to prove against the log's history.

Each page is listed for three successors. With one, a zone's loss (4 of 12) would leave 27% of the lost pages without a living holder of their number. With three it leaves 0.6%, and 3% with 13 of 40.

The handover does not depend on `prewarm`. That setting was turned off in fleets because it made every replica load the same pages, which is the opposite of a handover.

## Prewarm

A cold replica first kept loading a peer's whole list after its handover. In the `replacement` scenario that was 15,350 pages, mostly that peer's own, against 9,200 that the replica owned.
It now loads its own pages of a list, and others into at most an eighth of its cache. From the primary's list it loads only its own, so forty cold replicas fetch each page once and not forty times.
