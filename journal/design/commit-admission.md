# Admitting commits by queue delay

## The problem

The append queue admitted 64 MiB: 18 s of log at 10,000 commits/s, against a timeout of 1 s. Once the log was slower than
the demand, every commit waited past its deadline, was appended anyway, and was resent. No commit succeeded.

## Options

| Rule | Behavior |
|---|---|
| A smaller constant, 1 MiB | Fixes the measured case. It is still 5 s on a log that takes 200 kB/s, and only 30 ms of a fast one |
| Refuse while the oldest batch is older than T | Open or shut. Each opening admits T of demand, which drains in k times T at k times the capacity, so at k = 10 most of it is late |
| Queued bytes at most those acknowledged in the last W | Right in a steady state. A burst after idling is refused, since an idle log has shown no rate |
| Queued bytes over the rate while busy, once the oldest batch has waited | **Chosen** |

The budget is half of the commit's remaining timeout, and at most 500 ms over the log's best latency. Without the cap, an
import with a 10 s timeout builds a queue in which every payment fails. Without the best latency, a distant log would be taken
for a full one.

## Results

In virtual time (`porthold-compute`, `admission`): 1,000 commits/s of 1 kB with a 1 s timeout, for 30 s, on a log of a given capacity.
The tests require at least 85%, 45% and 8% to succeed at capacities of 90%, 50% and 10%, at most 4% to end in anything but
success or `OVERLOADED`, and all to succeed once the capacity is back. On 23d1ca3, 24% succeed at a capacity of 90% and none is refused,
and beside an import with a long timeout 3% succeed.

A wrong guess: that a stall shorter than the budget would refuse nothing. A 400 ms stall refused 2% of a 3 s run, and a 200 ms one
under 1%. The first acknowledgements after a stall are small, and look exactly like a collapse of the capacity. One of 150 ms, the
length of an election after a crash, refuses none.

A second wrong guess: a fixed cap of 500 ms. On a busy machine, commits with a 60 s timeout at 100 a second were refused in 34 of
48 runs, whenever one fsync took half a second, to protect commits with short timeouts that did not exist. The cap is now half of
the shortest timeout of the last minute, between 0.5 and 5 s. The price: the first payment after a minute of nothing but an
import can find a queue of 5 s, and is refused until that drains.

## Later

[admission.md](admission.md) says which of these rules were changed or deleted, and why.
