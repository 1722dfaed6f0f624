# Shard streams

## Problem

Every page node subscribed to the whole log, and dropped the changes of other shards. At 16 shards of two copies and
30,000 commits/s that is 32 x 11 MB/s out of three log nodes, and every page node verifies and parses every record.

## Options

| Option | Verdict |
|---|---|
| Filter whole records | Not built. A payment changes four pages, so about a fifth of the records touch a given shard, and LSNs are byte offsets, so the gaps need an encoding anyway |
| Filter for each subscriber | Not built. A node would parse the log once for each of its page nodes |
| Split at commit time, into a buffer for each shard | Not built. It works on the Raft task, on the leader too, and a lagging page node needs a second path |
| Split on first read, and cache the result | Chosen. One path serves the tail and any lag, and a node without page nodes does nothing |

A chunk is up to 1 MiB of whole Raft entries. Chunks never overlap, so a subscriber that starts inside one gets all of it and
skips the entries that it has. The cache holds the last 64 MiB that were split.

Discards go to every shard: a range of more than a few stripes has pages in all of them. An epoch record leaves no entry, and
only extends the covered interval. The history proof is the stream's lineage, as for computes. A batch is validated whole before
any of it is applied, so a bad one cannot leave half a record in the memtable.

`LogService::subscribe_shard` has a default that runs the same split in the caller's process, so any log can feed a page node.

## Packets

Wake-ups were already rate limited, but a subscriber that woke kept reading until it reached the log's end, so it was not. Now
each wake-up releases an LSN, and a subscriber waits once it has passed that. This also makes the subscribers of one wake-up
share one chunk. The interval is 0.5 ms for each page node, up to 8 ms, so a small cluster stays prompt.

## Measurements

`porthold bench payments --cluster`, 10,000 commits/s, 3 replicas, 16 shards of two copies, TLS, release builds, each log node
in a network namespace. One 32-vCPU machine, shared with other jobs at a load average of 50 to 80, so CPU figures are rough.
Three alternating runs of 9 s. The new build also has the other changes of its day.

| | 23d1ca3 | Shard streams |
|---|---|---|
| Payload into a page node, for each commit | The whole record: 366 B | 20.0 B, with framing |
| Sent by the three log nodes, from the kernel's counters | 136, 151, 138 MB/s | 27, 26, 26 MB/s |
| Packets a second, all log nodes | 15,300, 8,400, 9,700 | 14,400, 7,200, 9,700 |
| Log parsed for page nodes, in all | 32 times | 2.0 times: once on each follower |
| Cores of the page nodes | 3.8, 3.1, 3.2 | 2.8, 1.8, 2.0 |
| Cores of the log nodes | 2.7, 1.6, 1.9 | 2.8, 1.6, 1.8 |

The log's CPU did not fall, against my expectation. On this machine it follows packets and wake-ups and not bytes, and page
nodes account for a fixed 4,000 messages a second. The gain should grow with the commit rate, which was not measured.

Three other runs of the new build, while the machine was so busy that the load generator was up to 1 s late, failed 0.1%, 47% and
71% of their commits. No run of 23d1ca3 was made beside them.

## Limits

- Page nodes that are over 64 MiB apart do not share chunks. Under a held lag each reads ahead by HTTP/2's 16 MiB window, which
  spans 16 times as much log, and less for a busy shard. So under lag the log may be parsed up to once for each shard. Not measured.
- A held lag stops at the shard's last change below the limit, or at the end of a batch, so an idle shard can be up to 1 MiB further behind.

## Tests

`shard_streams.rs` compares each stream with the records, and bounds the bytes received and parsed. 23d1ca3 has no such call; its
page nodes received 14 times the bound.
