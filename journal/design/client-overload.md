# Many clients on a full link

## The problem

On separate machines, 1,400 connections saturated the primary's link, and refused commits were resent until a minute after the load
([separate-machines.md](separate-machines.md)). Nobody knew whether the library or the benchmark allowed that. It was the library.

`tests/bugs/support/storm_support.py` reproduces it in network namespaces. The primary receives 16 Mbit/s through a queue of 50 ms, over TLS and with BBR.
Each of 1,400 clients has a `Client` of its own, pays at random times, and passes an open `Commit` again, as the manual says. Every payment adds 1 to
a counter of its own, and the counters are compared with the answers at the end. No run had a wrong answer.

A payment in its own packet, with the acknowledgement of its reply, takes 400 bytes, so the **capacity** is 5,000 a second. Payments that share packets
can exceed that. A commit is **timely** if it is acknowledged within 1 s of its start. Unless stated, figures are single runs at a load of 12,800 to 18,000 a second,
on a 32-vCPU virtual machine with a load average of 30 to 120.

In the first run of 0.4.0, a cold cache filled the link for a moment at half of the capacity. That was enough: from the next second on, at most 6 commits a second were timely, and the
link was still full 20 s after the last payment had started. Five things keep a link full. The last two showed only once the first two were fixed.

| Cause | Evidence |
|---|---|
| A window cannot go below one commit, and 1,400 of them are 280 ms of the link | The queue dropped 30% of the packets, the primary's own acknowledgements from the log among them |
| A client with an unanswered commit sent 10 heartbeats a second, of 180 bytes with the acknowledgement | For 1,400 clients, that alone exceeds the link |
| A connection that was silent for 2 s was replaced, with a TLS handshake | The primary accepted 32,515 connections |
| Each call of `commit` was new to the retry budget, so nothing limited the resends of open commits | With 4 clients, the primary acknowledged 207,000 attempts of about 70,000 commits |
| The window took the reordering between a client's 16 connections for jitter, and a heartbeat on one connection freed the slots of commits on the others | With 4 clients, the limit stayed at 4,096 while heartbeats took 1 to 3.7 s |

## The steps

Each row adds to the one before. Timely commits a second, once the rate has settled.

| Change | 1,400 clients | Dropped packets a second | 4 clients |
|---|---|---|---|
| 0.4.0 | 0 | 4,000 to 8,000 | |
| Heartbeats only for late commits, and a pause after each late commit with a queued heartbeat | 2,200 | 3,000 | |
| During the backoff, each write carries a heartbeat, and 25 ms of queue starts the next pause | 4,800 | 0 | 1,000, not recovered |
| Congested connections are kept, resends have a limit, and the base latency of `Window` is capped | 4,800 | 0 | 500, not recovered |
| A heartbeat on every connection that carried commits | | | 3,600, not recovered |
| Resends that time out lower their limit too | | | 300 to 600, not recovered |
| A proportional window instead of the request layer's `Window` | 4,900 | 0 | 7,000 |

The third row is the main result. A client with 3.5 commits a second sees a loss too seldom to control anything by it, unless losses are common. The queue's delay shows in every heartbeat.
It is too noisy to start a backoff by itself, so a late commit starts one, and the delay only continues it.

The rows from the fourth to the sixth were wrong guesses about the case of 4 clients, made before printing the window's state. They stayed, except for the cap,
since each removes a cause in the table above. Keeping congested connections showed at ten times the capacity: 31,967 connections and no timely commit before, and 2,280 and 4,300 after. The machine was busier in the first run.

`Window` infers a queue from the latencies of single requests, with rules for steps and reordering. A heartbeat measures the queue directly, so none of them is needed.

The first heartbeat left 1 s after connecting. In the short test that was inside the overload, so clients took the queue for the base latency and got 61% of the capacity. It now leaves at once.

## Tried or considered, and rejected

| Option | Result |
|---|---|
| Resume with 2 or 3 commits after a pause | 4,700 to 4,800, with drops, and 1 to 2 s slower to settle |
| Resume with half of the last limit | No change |
| Grow by 2 or 3 commits in a round trip | 3% more, with bursts of drops |
| A heartbeat every 200 or 350 ms of a backoff, instead of 100 | No change, since most follow a pause |
| A threshold of 15 ms, and a first pause of 500 ms | Settles 1 s sooner, but scheduling noise refused commits for seconds after the overload |
| Shorten the pause by 30% for each prompt heartbeat | The same noise refused a few. It now halves with each 250 ms of running |
| The commit's own latency as the signal, which needs no heartbeat | Not built. A slow log looks the same ([commit-window-refuses-steady-load.md](../bugs/clients/commit-window-refuses-steady-load.md)) |
| `TCP_INFO` | Not built. It does not see through a proxy, and its round-trip time averages over 2 s at this rate |
| A rate that the primary announces | Not built. The primary does not see what the link drops |
| Slow every commit down after `OVERLOADED` | Not built. One dead shard would then hold back the commits of the others |

## The result

`tests/bugs/run` has the short forms. The full size is `client_storm_outlasts_load.py --clients=1400 --seconds=30 --adaptation_seconds=0`: 15,000 payments a second for 30 s,
and then 2,500. Three runs each, side by side, at a load average of 70 to 90.

| | Timely commits, % of the capacity | Timely from 2 s after the overload, % | Still open after 20 s |
|---|---|---|---|
| 0.4.0 | 9.1, 4.6, 7.7 | 0, 0, 0 | 115,000 to 147,000 |
| Now | 95.6, 94.1, 96.3 | 100, 100, 100, at p99 6 to 20 ms | 0 |
| RESP pools, for 12 s | 123.0, 123.6, 123.4 | 100, 100, 100 | 0 |

So the library gets 77% of what RESP pools get. Its commands have a tag and a timeout, and it sends two heartbeats a second in each client.

## Other shapes

Timely commits a second, once settled. All were normal again 2 s after the load fell.

| Clients | 1 | 4 | 12 | 40 | 200 |
|---|---|---|---|---|---|
| | 7,200 | 7,000 | 6,700 | 5,800 | 5,400 |

With 1,400 clients, a queue of 300 ms gave 4,700 and one of 5 ms gave 4,500, before the window was replaced.

## RESP clients

1,400 connections with one commit in flight each, and the examples' backoff, get about 6,000 timely commits a second. Their commands are shorter, and the next one carries the acknowledgement.
The link drops 2,000 packets a second, and p99 is 1.2 to 2.4 s. They need no help from the node, as long as they limit what is unanswered.

A client that sends without a limit cannot be helped: its commits wait in its own socket, where the node does not see them (`unlimited_pipeline_fills_link`).

The examples retried every 50 ms, each time on a new connection, and ignored `retry_after_ms`. They now double a random delay up to 1 s.

## Discovery

With no primary, each client sent `INFO` and `CLUSTER.NODES` every 20 ms. A longer interval would notice a failover later, so the client now waits in `CLUSTER.WAIT`
on three nodes. One would do, unless it is paused or cut off together with the primary. A node also learned of a new primary only from its periodic status, up to 200 ms late. It now asks when it replays the new epoch.

`tests/bugs/manual/discovery_floods_replicas.py` kills the primary, and times from the start of `porthold promote` to 2,000 acknowledged commits.

| Clients | Build | Commands a second, heartbeats included | Time in ms: median; worst | Runs |
|---|---|---|---|---|
| 100 | 0.4.0 | 9,400 | 238; 300 | 7 |
| | Now | 494 | 72; 158 | 7 |
| 1,400 | 0.4.0 | 61,000 to 111,000 | 296; 415 | 5 |
| | Now | 7,000 to 7,300 | 299; 558 | 5 |

The load average was 65 to 80 on 32 cores, and the times of 1,400 clients in one process varied too much to compare. The script first timed from the moment that the new primary reported its epoch.
That made the new code look 300 ms slower, since a node now reports its epoch sooner.

A wait that is always open was rejected: a connection with a running command cannot move to another worker, and it delays a shutdown.

## Limits

- The first 2 to 3 s of an overload have about two thirds of the rate, while the clients find out and settle their open commits.
- A client that connects during an overload underestimates the queue until it sees a shorter one.
- A pause is at most 1.5 s, so that clients recover within 2 s. So the link must carry about one commit a second for each client.
- Clients with a window tolerate 150 ms of queue, and those with a backoff 25 ms. On one full link, the first get more.
