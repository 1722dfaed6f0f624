# A fleet that starts cold asks no owner

The fixed bypass chosen here was later replaced: see [restart-cpu](restart-cpu.md).

## The problem

With peer reads, `mass-restart` failed 22,400 queries against 12,200 without, and twice another 42,000 in its warm-up. Peer reads are on by default, so they must not lose.

Every figure is from a 32-vCPU AMD EPYC virtual machine that ran nothing else, with a `peer_delay` of 300 us and under 1 core withheld. The forty replicas use all of their 12 cores for the first seconds after a restart.

## The warm-up's failures are the machine's

They were always in the first run on a new virtual machine, and peers had always run first. In the other order they moved:

| Failed in the first 5 s | Peers on | Peers off |
|---|---|---|
| The machine's first run | 56,700 | 47,700 |
| Later runs | 940, 1,890 | 120, 126 |

Replay was a second behind in both, with few fetches. The host probably maps the machine's memory on first use, which was not measured. A comparison needs a throwaway run first.

## The restart's are the product's

In the second of the restart the replicas made 6,200 to 6,800 fetches with peers, and 30,000 without. A query's four steps each waited for an owner that was loading its page sets, over a connection that was still opening.
That owner had no page, so the wait saved nothing. The queries then formed a backlog, which the client port shed in the next second. No rule for [bypassing](peer-hedging.md) applied: a backlog takes 0.3 s to detect, and is ignored while the page service is congested.

Reading the code showed a second hop. The first replica to finish warming counted as the previous owner of every page, so the other 39 asked it before each fetch.

## Options

`experiments/repeated_restarts.py` restarts the fleet every 6 s in one run, and each restart had another variant. Each row has two restarts, and from the third on includes the second.

| Variant | Failed queries, thousands | Fetches in 6 s, thousands |
|---|---|---|
| Before | 25.4, 31.4 | 157, 163 |
| A replica that joined at the same time is no previous owner | 26.2, 20.1 | 164, 173 |
| A backlogged owner is bypassed even while the page service is congested | 30.9, 16.1 | 153, 184 |
| Under congestion, a silent owner gets only the minimum hedge delay | 26.2, 22.2 | 166, 184 |
| No owner is asked for 1 s | 21.0, 19.1 | 203, 179 |
| For 1.5 s | 14.7, 19.3 | 192, 181 |
| For 2.5 s | 12.2, 10.4 | 223, 235 |
| `peer_reads = false`, in another run | 15.9, 16.2, 16.7 | 243 to 303 |

The two changes to the hedge rules were within the spread, and were not kept. The bypass trades fetches for failures, and **2 s** was chosen as the longest that keeps the goal of 1.3 fetches a page.
It applies only to a process's first warming, with a cache that was not restored, while under a quarter of the owners were ready before it. A replaced replica and a fleet that returns from a log outage therefore ask their owners at once.

**The end of the bypass failed queries itself,** up to 3,500 in its second. Each replica that became ready made every other scan its frames twice and send 39 lists. In a profile on a busy machine, the threads that do this took a quarter of the replicas' CPU time, and saturated replicas
shed about 3,000 queries for each further core-second. That work now waits 10 ms for each warming replica, so they share one scan. A replica's heartbeats also share one wake-up. Neither was measured by itself.

**A wrong guess.** At first no replica took one that had joined at the same time for a previous owner. In a rolling restart that one does hold pages, from a replica that has since stopped: `replacement` made 41,000 fetches while its replicas were replaced, with this and the order of lists below. The rule now applies only while most of the fleet joins.

## Result

`porthold bench mass-restart --set peer_delay=300us`. The runs were on different machines, and did not alternate.

| | Failed in the warm-up | After the restart | Of those, from 3 s on | Fetches a distinct page | p99 from 5 s on, ms |
|---|---|---|---|---|---|
| Before, two runs | 940, 1,890 | 25,800, 26,200 | 0, 0 | 1.20 in an earlier run | 27, 54 |
| After, one run | 500 | 12,900 | **402** | 1.30 | **73** |
| `peer_reads = false`, two runs | 120, 126 | 13,000, 16,400 | 17, 0 | 2.43 in an earlier run | 15, 19 |

The runs before and without peers ended 7 s after the restart. The run after predates the fix of the wrong guess, which also shortened the wait for a shared scan.

## What stands in the way

The later p99 is still higher with peers. Forty threads share 12 cores and wait for one twice as long as they run, and a peer read adds two such waits to a step.
Bypassing every owner that waits for a CPU would restore the p99, and with it 2.4 fetches a page at 95% of the page service's capacity.

## Handover between separate machines

With round trips of 4 to 12 ms, a window of 32 pages moved 2,600 to 8,500 pages a second, and 7 of 12 stopping replicas reached `handover_timeout`. The window now follows the lowest round trip, for 25,600 pages a second.
[On separate machines](separate-machines.md#twelve-replicas), none of twelve then reached the timeout.

**Loading a draining replica's list first failed** (e2d1d936, undone by 9dfc8646). A stopping replica waits for the last replacement, which is still warming. Without that wait the next ones stop sooner, and the survivors hold, and evict, the pages of several.
In two simultaneous pairs of runs of `replacement` on a busy machine, at a quarter of its query rate, it made 1.23 fetches a query against 0.26 before, and 0.79 against 0.25 without it. So the wait stays.
