# Streaming appends

## The problem

With relays and fragments in place, 40 replicas on separate machines still left the primary 22,800 of its 30,000 commits/s. No
process was busy: the leader used 0.5 core, and an fsync took 0.8 ms. The primary completed 22 appends a second, of 370 kB each on
average, with four in flight. The earlier attempt had recorded the same "5 to 46 appends" and blamed the links.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The disks | `write` and `fdatasync` of 50 kB, beside the load | 0.8 to 1.8 ms at p50 |
| The primary's packet rate alone | Four client connections instead of 40: 8,500 packets a second instead of 45,000 | Still 9.8 MB/s, in 22 acknowledgements a second. The round trip to the leader was 4 ms at p50 and 27 ms at p90, so the link was idle half of the time |

## The cause

A plain TCP program moves 33 to 55 MB/s between the primary's machine and any other, when both are idle, and 40 to 200 MB/s between
other pairs. It is about 100 kB for each round trip. That is enough for 11 MB/s, unless the hops take turns. They did: when four
acknowledgements arrive together, the first free append takes everything that has accumulated, and the other three take almost nothing.
The leader forwards a packet only once it has all of it, so the rate is 1 / (1/a + 1/b) for links of rates a and b. Batches then grow
until they are full, and stay so.

## Options

| Option | Verdict |
|---|---|
| More appends in flight | Not tried. Any count is used up by tiny appends in the first milliseconds after a stall, and the convoy forms again |
| Cut-through forwarding in the log | Not built. Raft entries are whole, and the writer can simply make them small |
| Send a batch at 16 KiB, however many are in flight | **Chosen.** The bytes in flight are still bounded by admission. The writer joins appends for up to 1 ms, so a fast primary sends no more packets |

## Results

One run of each, 40 replicas, 30,000 commits/s offered on 40 connections. The change of page copies' turns (`read-transport.md`) is in
the second and third rows too.

| | Appends/s | Commits/s | p50 ms | p99 ms | Snapshot age p99 ms |
|---|---|---|---|---|---|
| Before | 22 | 22,806 | 427 | Over 1,000 | 51 |
| After, same machines | 229 | 26,605 | 196 | Over 1,000 | 29 |
| After, with the primary on a machine that had 0.06 core of steal time instead of 0.85 | 309 | 29,992 | 58 | 119 | 21 |

The old code was not run on the better machine.
