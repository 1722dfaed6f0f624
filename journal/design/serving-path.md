# The serving path, from 150,000 towards 250,000 queries a second

0.4.0 held 150,000 queries/s through the client library with no slack. An earlier profile on an Intel machine found the first limit in the sessions:
512 of them, each held for a fetch and four steps of 230 to 400 us. With 2,048 sessions the same binary held 190,000, and then the CPU bound.
There, a client that did not poll its sockets saved 340 us a query and gained 7% at saturation, and `max_batch_delay=0` saved 625 us for 3.4 us of the replica's CPU.
I started from those results. They did not carry over to Zen 3.

## Method

`payments` through `client` on 32-vCPU AMD Zen 3 virtual machines that ran nothing else, with a warm-up of 9 s and the data in memory. Switches in a shared
file changed the variant every 2 s within one run ([the patches](../../experiments/serving-path)). The offered rate was above capacity, and a `timeout` of 80 ms kept one variant's
backlog from the next. So each figure is **one sample of 2 s** at saturation: it ranks designs, and the rate that holds a p99 of 10 ms is about a tenth lower.
0.4.0 saturated at 185,000 to 200,000 on the machine of the first table.

## A wake-up costs more than a packet

With the CRC-64, packed reads and one timer for each link already in place. Thousands of queries a second, and the replica's us a query:

| The client | 6 load threads | 8 | 12 |
|---|---|---|---|
| Writes and reads every 100 us, and is never woken (0.4.0) | 216, 16.5 | 216, 16.9 | 225, 17.0 |
| Writes every 100 us, and is woken by replies | 212, 17.2 | 212, 17.7 | 204, 19.1 |
| Holds nothing | 218, 16.5 | 209, 18.2 | 212, 18.4 |
| Keeps one batch in flight, and is woken | 212, 16.9 | 207, 18.1 | 206, 18.9 |
| The same, and leaves a connection only at twice the mean delay | 219, 16.6 (a) | 224, 16.8 | 236, 16.6 (a) |
| The same, and never leaves it | 159, 12.7 (a) | 173, 16.0 | 213, 17.2 (a) |
| One batch in flight, and the node spins for 50 us after any work | | 219, 17.6 | |
| One batch in flight, and **the client spins** while it is unanswered | 232, 15.9 (a) | 250, 15.0 | 222, 17.6 (a) |

(a) The node also held the replies of misses for 150 or 200 us, with a timer. By itself that gave 213, 17.9 with 8 threads.

The replica used 3.6 to 3.9 of its 4 cores in nearly every row, so shorter steps only made smaller batches. I had expected the policy of holding to matter, and it hardly did.
What mattered is who pays for waking the client: on loopback the node's `send` interrupts the client's halted vCPU, which took 3 us a query, or about 8 us a packet.

A second series compared ways to avoid that wake-up, with one batch in flight, the factor of 2, and the first gains of [the miss path](miss-path-cost.md):

| The client | 6 load threads | 12 |
|---|---|---|
| Is woken | | 219, 18.0 |
| Reads every 50 us | 223, 15.2 | 237, 16.1 |
| Reads every 30 us | 230, 14.8 | |
| **Spins** | | 258, 15.1 |
| Reads every 50 us, and leaves a connection at four times the mean | 210, 13.8 | 217, 15.5 |

A timer is no cheap substitute there. Programming it, sleeping and waking took a quarter of the load generator's samples, and 12 threads that polled used 38 us a query, where spinning takes 47.
The series with 8 threads lost 1 to 4 cores to its host, and separated nothing. It also tried holds of 120 and 500 us, a node that does not yield before a time slice, and a load thread that sleeps 50 us.

## What was built

| Change | Gain by itself |
|---|---|
| [A CRC-64 checks frames](frame-checksum.md) | 0.9 us for each fetched page on Zen 3, and 1.0 on Intel, in a microbenchmark |
| `PAGE.READ PACKED` | Parsing and encoding fell from 8.3% of the replica's samples to about 3%, on Intel |
| One timer for each link's deadlines | The timer of each step was 4% of the load generator's samples |
| These three together | 185,000 to 200,000 became 216,000, and 17.9 to 19.5 us became 16.9 |
| A busy link keeps one batch in flight, for at most 250 us | None at saturation. A step on a node that answers at once no longer waits for a timer |
| It leaves a connection at twice the mean delay, or after 16 batches | 8%. Replies of misses share packets with the next batches: 0.37 packets a query became 0.31 |
| It spins for a node on its own machine, while its batches average 16 requests | 18 to 21% |
| A node with reserved cores spins for 200 us after a batch of 16 | 3 to 6%, for the variant above |
| The node prefetches the frames of a whole batch before it executes the first read | 0.2 to 0.8 us in four pairs on busy machines, which is within their noise |

Batches reach 16 requests only when the node takes long to answer them, so neither end spins at moderate load or when idle. A spin yields to the runtime's other tasks at each turn.
A client never spins for a remote node, whose writes do not wake it. `max_batch_delay=0` turns off both holding and spinning.

[tagged-requests.md](tagged-requests.md) rejected a binary protocol for saving 1 us of 26. The packed read saves about as much of 15, at both ends, and is one argument of an existing command.

## Result (97556bc0)

The goal is missed. [The table](../../docs/performance.md#the-main-job) has the runs, on a slower Zen 3 host than those above. 0.4.0 saturated at 164,000 to 173,000 queries/s there, with 21.0 to 21.9 us a query.
One run of rising rates, with nine load threads:

| Offered, thousands a second | 205 | 220 | 235 | 250 | 265 | 330 |
|---|---|---|---|---|---|---|
| Answered | 204 | 217 | 217 | 218 | 231 | 256 |
| Replica, us a query | 18.5 | 17.3 | 17.5 | 17.5 | 16.5 | 15.0 |
| Fetches a query | 0.91 | 0.89 | 0.87 | 0.84 | 0.82 | 0.81 |

That is 1.3 times 0.4.0 at a similar number of fetches. I did not explain the last two columns: the warmer cache accounts for only a part, and a generator that is busy dropping queries may send larger batches.
If so, a longer hold near saturation is the next thing to try. The other lead is the miss path, since a replica that serves only misses takes 12 us for each on these machines. My one profile of a replica on Zen 3 failed to record.

I also lowered the number of load threads, believing that 250,000/s would start 13 and leave each page node one core. It starts 10, because pinned threads are a quarter fewer.
I saw that only in these runs, and restored the old number. So the table's runs had one or two threads fewer than the default, and the first series suggests that this cost them up to 7%.

[The next entry](serving-path-packets.md) follows these leads.

## Moderate load

Where nothing batches, each step costs the replica a wake-up, a receive and a send. At 15,000 queries/s on a busy Intel machine, 52% of its samples were in the kernel: 24 points in
sends, 14 in `epoll_wait` and 11 in receives. The loop's own epoll instance was about 4 of those. So cheaper code cannot halve the cost, and only fewer packets and wake-ups can.

| Option | Result |
|---|---|
| Holding a batch behind an unanswered one at every rate | Not built. A batch of misses has no prompt reply, so a chain of dependent misses would wait 250 us at each step |
| One worker instead of four, for six clients | 46 and 49 us a query against 67 and 67, for 0.06 ms more at p50 |
| Packing light connections onto one worker | [Built later](packing.md), by moving whole event loops. The row above bounds its gain at 30%, and a fleet on one machine has only two workers a replica. A busy multiplexed connection is never idle, so it could not be moved back in a burst |

## 9cab7178 against 0.4.0

[Three earlier pairs](main-job.md#commit-9cab7178-against-040) had left a regression open. Three more, alternating, with steps of 4 s in one run and 8 load threads:

| | p99 at 150,000/s, ms | At 175,000/s | Saturated, queries/s | Replica at 150,000/s, us a query | Steal time, cores |
|---|---|---|---|---|---|
| 0.4.0 | 8.8, 7.5, 7.7 | 28.5, 8.7, 15.2 | 185,000, 200,000, 194,000 | 23.8, 23.4, 23.3 | 0.74, 0.02, 0.09 |
| 9cab7178 | 8.9, 7.6, 7.8 | 12.0, 10.3, 8.7 | 186,000, 192,000, 196,000 | 23.7, 23.0, 23.4 | 0.57, 0.05, 0.08 |

Each p99 is the median of three seconds. There is no regression: the earlier runs differed in their steal time. The collapse is not self-sustaining either. A backlog drains at
the saturated rate minus the offered one, and runs with 2 stolen cores saturated about 15% lower. So only more capacity shortens it.
