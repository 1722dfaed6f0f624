# On capped log links, replicas go stale

**Found by** [the overload matrix](../../design/overload-matrix.md#snapshot-age-on-a-capped-log), and reproduced by a developer with six replicas and 1 MB/s on each log node's link.
Under 800 kB/s of commits, `MIN` got `TIMEOUT waiting_on=replay` in 6 of 6 runs, after 12 to 75 s. With 100 MB/s it never did in 120 s.

**Cause.** The leader can replicate more than the three nodes can send to their subscribers. Commits yield to a lagging subscriber only while appends queue too,
so their rate never stays below the leader's capacity.

**No answer is wrong.** The protocol says that `MIN` fails once a node has not confirmed the log's end for `max_staleness`, which is 5 s.
In three other runs of 40 s, the oldest snapshot that a read returned lacked 4.7 s of commits.

**Fixed** by [flow control](../../design/log-flow-control.md). It stayed open for a release, because to yield to every lagging subscriber would break the promise that slow replicas alone never slow commits. A log node would have to tell its own
full link from a subscriber's. `experiments/prototypes/paced-commits.diff` is an earlier attempt.

**Tests.** `capped_log_starves_replicas` and `capped_follower_starves_replicas`, whose subscribers reach only one follower,
so that they never delay the leader's appends.
