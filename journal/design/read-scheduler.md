# Scheduling reads in the services

## The problem

Priorities and fair shares lived in the injected rate limiter. Without injection a node served requests in arrival order, so the overload
scenarios measured code that no user ran.

## Options

| Option | Verdict |
|---|---|
| Keep the token bucket, and configure or estimate its rate | Rejected. The capacity depends on the mix of hits in the page cache, on fragments and on the host's steal time |
| One queue for the node | Rejected: a lock and a thread hop for every read |
| A queue in front of each scarce resource: every worker, and storage | **Chosen.** It has three priorities and a turn for each client, and refuses by waiting time, so it needs no estimate. An injected rate only slows its consumer |

The link has no such queue, since the kernel owns it. A session whose replies have waited 50 ms for the socket admits only commits' reads.

## When to refuse

A burst may wait 100 ms. After a refusal, and for a second, reads may wait only 4 ms, because a standing queue adds latency and no
throughput. Commits keep 30 ms, since a primary sends hundreds of fetches at once after any stall. Gaps of over 5 ms between two calls
count as 5 ms, so that a paused process refuses nothing when it resumes.

That rule sustained its own overload. After a mass restart on separate machines, the log's two followers still refused 9,500 of 153,000
per-page reads a second, 6 to 24 s later, while each used 2.1 of its 6 cores. Ordinary jitter there exceeds 4 ms several times a second,
and each refusal renewed the second. A refused log read then waited for a page service that was 2 GiB behind, and failed.

| Fix | Verdict |
|---|---|
| A shorter memory | Not tried. Clients back off after a refusal, so the queue would grow to 100 ms again between refusals |
| End the overload when the queue is empty | Not tried. Refusals empty it too |
| Use 4 ms only while the queue is empty under a quarter of the time, and otherwise 30 ms | **Chosen** |

The cache also retries a refused log read, from the same budget as fetches: a tenth of the successes.

| One run each, some seconds after the restart | Log reads refused, a second | Failed log reads on the median replica, a second |
|---|---|---|
| Before, 6 to 24 s | 9,520 | 136 |
| Both changes, 7 to 24 s | 831 | 3 |

## Waiters

On a machine with a load average near 290, a test found 4,096 fetches refused in part after their LSN had arrived: released together, they
took over 100 ms. The limits on waiters had already admitted them, so a worker's queue no longer refuses them.

## Not solved

Refusing is too expensive. After a mass restart under a lag built by the payments, each follower refused 200,000 reads a second and served
35,000 on 3.9 cores, where it had served 55,000 on 2.4 before. That breaks invariant 14. It has not been profiled. The suspects:

- The cache limits its fetches in flight after a refusal, but not its log reads, so the offered load never falls.
- The retry's budget is earned by fetches, which succeed, and not by log reads.
- A worker serves 48 reads in a turn of its event loop, but decodes and refuses any number.
- A cold cache asks for the hot pages first, whose chains of records are the longest.

The leader served only 1,900 a second meanwhile.

## Later

[admission.md](admission.md) says which of these rules were changed or deleted, and why.
