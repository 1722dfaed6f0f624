# Whole computes against links of limited capacity

## The problem

The routing simulation runs the dispatcher alone, with a copy of the cache's admission rule, and the log's queue had tests of its own with no reader beside it.
Nothing ran the rules together in virtual time. `porthold-sim/tests/capacity` now runs a real primary and three replicas, at 1,000 commits and 1,000 four-page
queries a second, through two links that are unbounded queues in order of arrival. Every query's answer is checked. Figures are from seed 1.

Its first run found two faults. Both are in the seconds after a limit begins: the steady states were fine, which is what the earlier tests measured.

## Optional fetches were an open loop

The primary sends up to 500 whole fetches a second while the *average* latency is low. On a slow link the replies that would raise the average are late too, so it queued
about 7 s of the link before it noticed. The age of one whole fetch in flight now counts as a latency.

| The link carries 80% of the commits' fragments | Commits that succeed |
|---|---|
| The average alone | 0.7% in the first 4 s, and 11% in the next 4 |
| With the age of a fetch in flight | 77% from the second to the tenth second, with no timeout |

Rejected on paper: a fixed limit on whole fetches in flight, since eight pages in each round trip would still take most of such a link; and the time since any reply,
which each late reply resets.

## The log's rate was remembered for too long

The rate decayed only while the log was busy, with a time constant of 1 s so that a stall would not lower it much. After a drop it took seconds to fall, and commits were admitted only to time out.
A stall was already covered by the grace, and each acknowledged batch is an average by itself: the log took all the bytes ahead of it during its wait.

| Commits that succeed, and that time out, when the link carries | 25% of the demand | 50% |
|---|---|---|
| The moving average | 13.8%, 4.8% | 42.9%, 4.7% |
| The oldest record's age, times the queue's growth since then | 23.2%, 0.2% | 48.9%, 0 |
| The last acknowledged batch's rate (chosen) | 23.9%, 0 | 49.9%, 0 |

The second (dc5fd7c) also refuses a lone commit behind a long stall, such as a change of leader, which two tests caught.
