# A starved cluster stalls, or exceeds the memory rules

- **Found by** the [review of log rejoins](../../design/rejoin-review.md), in two runs of `chaos`.
- **An attempt to repeat it:** `chaos --seed 101 --set duration=120s` on 93db098, confined to four cores of a machine with a load average of 130 to 340.
  No node exceeded its memory rule, and no answer was wrong. The longest time without a commit was 13 s, but the scenario's own faults also stop commits.
- **Open.** The cause is unknown, and no test shows it.
