# Peer reads, handover and the `LATEST` path

**Found** at ff7959f7: no wrong page, no stale `LATEST` and no lost commit. Six smaller bugs are fixed, one of them in part.

| Bug | Fix | Test |
|---|---|---|
| `porthold promote` of a replica that was handing over its pages succeeded. It fenced the primary and exited, so without a candidate nothing committed until it was started again | A stopping compute refuses the promotion | `stopping_replica_refuses_promotion_and_the_primary_keeps_its_role` |
| One malformed hot list made its receiver drop the valid lists of the same batch, and acknowledge them | Only that list is dropped | `keeps_the_valid_lists_beside_a_malformed_one` |
| While an owner was cut off from the page nodes alone, each miss of its pages took the other replicas 110 to 119 ms, for 7 s | It answers from memory once it has detected the partition. See the lead below for the time before | `owner_that_is_cut_off_from_the_page_service_answers_from_memory` |
| A replica with `peer_reads = false` in its own file owned pages and acknowledged no list, so each other replica's shutdown took the whole `handover_timeout` | It owns none | `replica_without_peer_reads_owns_no_pages_and_delays_no_shutdown` |
| A hot list could have 256 MiB. An endless one took a replica with a cache of 8 MiB to 753 MiB of resident memory | The limit follows the receiver's cache. The same input now peaks at 55 MiB | `bounds_the_memory_of_an_endless_list_by_the_cache_size_and_accepts_the_next_list`, `successor_with_a_smaller_cache_gets_a_list_of_that_size_and_loads_it` |
| A renamed replica was listed under both names in `CLUSTER.NODES` | Only the name that was last heard at the address is listed | `lists_a_renamed_compute_under_the_name_that_last_answered_at_its_address` |

## Method

Two clients committed writes and discards on 1,500 pages, and resent each id until it had an LSN. Others sent tagged reads of whole pages: `LATEST`, `MIN`, `AT` and `AT` a pin.
Each page's checksum and `page_lsn` were compared with a replay of the commits. Each `LATEST` read had to reach the commits acknowledged before it was sent.
Fetches took 8 to 15 ms, so that peers were used. Each row is one run on a busy machine.

## What held

| Promise | Test |
|---|---|
| P1, P4 and P5 through peers (invariants 2, 6 and 19) | Four replicas with caches of 5 MiB and 3 s of retention were lagged, wiped, paused, isolated, stopped and replaced. 74,554 pages were checked, 16,195 of them at a pin. 33,549 images came from owners and 2,994 from previous owners, with 13 skips of replay |
| The same after a restart on a damaged cache | Those faults with a log tail of 2 MiB, and five restarts with 763 to 976 changed bytes. 83,720 pages, 45,248 images from owners and 4,540 from previous owners. `LATEST` also had to reach every earlier read |
| `LATEST` is linearizable (9) | Twelve partitions of the log's leader together with a replica, in one or both directions, three with a paused leader. None of 364,035 pages was stale, and the replica served again within 1 s of each repair |
| A tagged `LATEST` read joins no earlier wait | 1,500 commits between tagged and untagged reads on one connection, beside reads in flight on a replica |
| Reads that share a wait keep their own limits | With the log paused, timeouts of 50, 400 and 900 ms each ended on time, and a read outlived its neighbour's timeout. 12,000 further reads left no buffer reserved. `SESSION` past the end gave `TOOOLD`. `max_staleness=1ms` failed none of 300 |
| Page LSNs after an import (15) | Replicas that had cached the empty database returned the primary's bytes and page LSNs, also through peers after `CACHE.CLEAR` |
| A restored copy is another database (12, 17) | A replica of the old incarnation resumed at its address during a restore. It stopped, and the other two returned only the restored pages |
| A faulty peer or log follower fails no read | No error in 65,730 pages on one replica, while another was paused, throttled, lagged, killed, stopped, or cut off from the page nodes, the log or a peer, and each follower was paused |
| Shutdown | `SIGTERM` once or twice took 0.1 s, of all replicas at once 0.04 s, and with a paused successor 1 s. `down` took 0.06 s. With the page nodes paused, a replica exited after 5.2 s. A successor was promoted during a handover |
| Membership with no restart | Two replicas that knew nothing of each other were added. One was moved while its predecessor ran, one renamed at its address, and two removed. The four to six computes that were asked 2.5 s later had the same count of owners, also one restarted with the old file |
| Idle connections, and few descriptors | Eight replicas with 1,024 descriptors each read from peers again after 65 idle seconds, with no connection failure on the one that was asked. With 256 they made no peer read, and no read failed |
| TLS and tokens | Peer reads and membership refuse the read-only token. They and the log's end refuse no token, plain text and another incarnation |
| Bad input from a mock | 130 peer requests with extreme or truncated fields. Hot lists that were empty, malformed, out of range, repetitive, 3 million pages long or endless. An unknown state, and extreme intervals. No node stopped, and no read failed |

## Leads

The first is fixed: see [peer hedging](../design/peer-hedging.md).

- **Until an owner detects that it is cut off from the page nodes, each miss of its pages waits 20 hedge delays**, 103 to 108 ms with fetches of 1 to 5 ms. No read fails.
  With one sequential reader and three replicas, on a busy machine:

  | Packets dropped | Runs | Slow reads | The last ended after |
  |---|---|---|---|
  | In both directions | 3 | 4 to 6 | 0.5 to 0.7 s |
  | Only those from the owner | 4 | 11 to 15 | 1.7 to 2.1 s |

  Detection takes the page client's silence timeout of 400 ms. In the second case a page node counted as serving again after about 1 s, which is the interval of its idle heartbeat.
  The asking replica bypasses an owner only after 22 failed reads in a row. Bypassing after the first was not built: that replica cannot tell a partition from an owner that waits in the page service's queue,
  and abandoned reads are what raised the fetches of `mass-restart` ([peer reads](../design/peer-reads.md)).
  The owner can tell them apart, since a page node that owes a reply sends a frame every 100 ms. Its page client could report a shard as stalled after 200 ms without such a frame, not counting idle heartbeats. That needs a run of `mass-restart`.
- The client library's affinity was not tested with a renamed replica.
