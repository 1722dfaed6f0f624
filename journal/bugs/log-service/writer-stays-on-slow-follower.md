# A writer stays on a slow follower

**Found by** the tester of keepalive. It came with 31aa388, the fix of [writer-stays-forwarded.md](../compute/writer-stays-forwarded.md).

**How it showed.** In a partition, a follower that sent 300 kB/s forwarded a commit of 6.5 MB. It got `UNKNOWN` 15 s after the repair in 2 of 3 runs, and took 9 s in the third.
Before 31aa388 it took 0.9 to 3.1 s. A compute should return to the leader within about 5 s.

**Cause.** `exchange_packets` ignores `has_shorter_route` while the oldest batch is the same, for however long that batch takes. Every later commit waits behind it.

**Fix.** The writer returns inside a batch too, but at most three times until one is acknowledged, since a follower can win each new race.
The commit then took 1.0 to 3.2 s after the repair, in 4 runs.

**Cost.** A batch can start again three more times.

**Tests.** `forwarded_writer_returns_to_the_leader_inside_a_large_commit` and `tests/bugs/manual/writer_stays_on_slow_follower.py`.
