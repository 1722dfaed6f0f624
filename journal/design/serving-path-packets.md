# Fewer packets and wake-ups near saturation

After [the first round](serving-path.md), `client` held 185,000 queries/s and saturated at 214,000 to 218,000. Shared memory saturated at 404,000. The goals are 250,000 and 450,000.

## Where the time went

Zen 3, a80b5910, at saturation, in percent of the replica's four cores:

| | `client` | Shared memory |
|---|---|---|
| Sending, with the receiver's half of loopback TCP | 22.8 | 4.4 to the page nodes |
| Of that, waking the receiver | 7.1 | |
| Receiving | 7.5 | 11.4 |
| Spinning on the cache's lock | 3.0 | 11.2 |
| The wire's CRC; the copy to the frame with its CRC | 2.7; 2.4 | 5.4; 5.5 |
| **The disk's interrupts**, all on one worker | 4.3 | 4.1 |
| Idle | 5.5 | 7.5 |

A send cost about 11 us, so each 10,000 packets a second are 3% of the replica. The workers poll, so 3.8 busy cores do not show by themselves that the processor binds.

## Each change

[`sweep.py`](../../experiments/serving-path/sweep.py) and `knobs.diff` beside it rotate variants every 3 s within one overloaded run. A figure is a few seconds, and differences under 3% are noise.
**Quiet** is a Zen 3 machine that ran nothing else, but lost 0.4 to 2 cores to its host. **Busy** is a Zen 4 machine full of builds, with the run under `chrt -f`.

| Change | Gain by itself at saturation |
|---|---|
| Pinned page nodes and log nodes poll a busy connection | `client` 6%, shared memory 1% (busy) |
| A polling client waits for the reply to its own batch, and not for any reply | None by itself (quiet) |
| It also waits 600 us instead of 250, and keeps a connection for 64 batches instead of 16 | 0 and 11% in two quiet runs, and 11% (busy) |
| It keeps a connection for 256 batches, and until that is four times as slow as the mean | 0.35 packets a query became 0.30, and the rate rose by 4 to 13% (busy). **Removed**, with the 64 batches: see below |
| A polling node holds the replies of misses for 200 to 400 us | 3% (busy), and -7 to 5% (quiet). None through shared memory |
| `bench` keeps the core with the disk's interrupts out of the replica's | The 4% above. It changes the measurement, and not the product |
| Packed reads are parsed once, without the general parser | Parsing fell from 1.6% of the samples and its share of the look-ahead to 0.8% |
| The ghosts and the removal counts are on huge pages | The ghost's prefetch fell from 22 to 10% of a batch's samples. A load that misses the TLB took 269 ns on base pages, and 33 on huge ones |
| The frame's CRC runs in the copy loop | 0.4 us a fetch in an earlier prototype. Not timed again |
| [Busy connections of a page node move apart](page-node-placement.md), a load's slot is prefetched, and its memory is reused | Not timed alone |

## What failed

| Tried | Result |
|---|---|
| Holding fetches for 200 to 300 us, so that they share packets | 2 to 11% slower. It arms a timer for each frame, and its sessions wait longer |
| Attached readers poll instead of sleeping | No change |
| The heap on huge pages | No change in a profile. Its pages stay in the TLB for a round trip |
| Polling from batches of 4 instead of 16 | No change |
| Eight load threads instead of eleven | A quarter fewer packets, but fewer queries, since each thread takes longer over its batch |

I expected the longer hold alone to triple the batches. But 512 sessions on ten threads leave each thread about 30 that are not waiting for a fetch. Requests a write, with the commits, rose only from 11 to 18.

## Result (2e32f5e7)

Single runs on the quiet Zen 3 machine, with no violation. All but the full-length runs are steps of 4 or 5 s after a warm-up of 12 s, so their caches are colder, and each step inherits the backlog of the last.

| | Before (61f22096) | After |
|---|---|---|
| `client`, highest rate served | 234,000, at 16.3 us | 262,000, at 14.1 us |
| `client`, p99 in ms | 28 at 180,000; 181 at 200,000 | 27.5 at 205,000, at full length, with a p50 of 1.45; 118 at 235,000 |
| Shared memory | Saturated at 404,000 in an earlier run | A p99 of 7.1 to 7.3 ms up to 420,000, and 48 at 450,000, which it served. At full length, with 3.3 cores stolen, 420,000 had 453 |
| Lag; TLS | | 55 ms at 190,000; 32 at 170,000 |
| `LATEST` | | 9.0 ms at 150,000, and 44 at 165,000 |

**I tuned for saturation, and the goal is a p99.** Shared memory had no such tail, so the replica does not stall. I believe that the long turns caused it. A worker serves about 3.2 of the ten load threads at 205,000 queries/s,
and 40% of the time a thread shares its worker with three or more others. It then falls behind by 20 to 37% of the time that they stay together, which was up to 90 ms. So turns are back at 16 batches and a factor of 2.
This is arithmetic: the run was not repeated with that change. The earlier commit's tail at 180,000 has another cause, since its p50 of 2.1 ms and its fetches kept all 512 sessions in use.

The page nodes also polled at low query rates, and took 101 us a fetch instead of 40. The primary's small frames are the likely trigger, so now only frames of four or more messages count. That was not measured either.

## What stands in the way

- **Through shared memory, the cache's lock.** Its holders take about 15% of the replica, so it is held 60% of the time. A queueing model of four threads reproduces the 11% of spinning. In it, a second lock
  for the loads gains 2% if the two nest, and 6% if they do not, which needs a new proof for a replaced history. A quarter less work under the lock gains 8%. No instruction there has over 3% of its samples any more.
- **Through `client`, the 512 sessions.** At 205,000 queries/s a query takes about 2.2 ms, so 88% of them are in use, in ten separate pools. 250,000 needs steps of under 250 us.
- **Loopback packets.** At 221,000 queries/s the replica still sent 80,000 a second, which took a fifth of its time. Ten threads whose steps take 300 us send 33,000 batches a second whatever the rate,
  so only fewer and faster client threads would send fewer.
- **Every page is passed over three times:** the kernel's copy, the wire's CRC, and the copy to the frame. Those are 17% through shared memory. Checking the wire's CRC in the last would save 5%, but the cache
  would learn of a damaged reply only after the dispatcher had accepted it.

The one run of shared memory that served 110,000 queries/s on 1.3 cores did not recur on a quiet machine. On a busy one, runs served 135,000 on 1.2 to 1.3 cores. There the page nodes lacked cores, and fetches took up to 17 ms,
so the 512 sessions bounded the rate. That fits the symptom, but does not prove its cause.

## Under lag (b0706209)

The 55 ms above did not recur with the shorter turns. In single sweeps on the quiet Zen 3 machine, 2 GiB behind, `client` had a p99 of 8.2 ms at 220,000 queries/s and 14.3 at 240,000, and shared memory 7.3 at 420,000.
Caught up, full runs had 7.1 at 240,000 and 6.0 at 450,000.

Through shared memory at 330,000 queries/s, on a busy Zen 4 machine, with one run each:

| Lag | Log reads a query | Packets sent a query | Replica, us a query |
|---|---|---|---|
| None | 0 | 0.13 | 10.9 |
| 2 GiB of filler | 0.055 | 0.15 | 10.8 |
| About 0.9 GiB of the payments | 0.108 | 0.16 | 10.6 |

The totals are equal because the workers poll in their spare time. By symbol, the payments' lag added about 0.65 us: 0.35 in the three functions that take the cache's lock, 0.16 in wake-ups, 0.08 in copies and 0.07 in the history.
A load that reads the log has a second reply, and takes the lock once more. Nothing was changed: the largest part is the lock, which the section above prices.
