# A replica stays on a slow follower

**Found by** the tester of keepalive. It came with 31aa388, the fix of [slow-link-resends-commit.md](slow-link-resends-commit.md).

**How it showed.** One follower sent 50 kB/s, and a replica was cut from the other log nodes for a few seconds, in which 4 MB were committed.
After the repair, `LATEST` had no result for 20 s in 10 of 12 runs. Two of them waited longer, and needed 51 and 55 s. Before 31aa388 it took at most 0.6 s, in 5 runs.

**Cause.** `check_sources` starts no trial in the grace period that follows a silent source. Each chunk renews that period, and only a whole batch of up to 512 KiB
shortens it, by 400 ms. So a slow source keeps its subscriber, although fast ones are reachable. Page nodes run the same code.

**Fix.** The grace period only keeps the source from being closed for silence. A trial starts between batches, or when a chunk is 400 ms late,
and the alternative wins by its rate. The slow link may be the subscriber's own, so an endpoint that was opened for a trial waits eight grace periods for the next.
The read then took 0.8 to 3.3 s in 6 runs on a busy machine, three of them with the repair 4 s later.

**A failed attempt.** A chunk was at first late only after the source's silence timeout. That grows up to 2 s, and the test's subscriber finished its batch on the slow node.

**Cost.** A subscriber whose own link is slow shares it with those trials. `slow_link_resends_commit` still passes for a replica and a page node, in 60 and 48 s with its set-up.
A fast node that loses its trial was not tried for 32 s or more, until the fix of [replica-waits-for-next-trial.md](replica-waits-for-next-trial.md).

**Tests.** `leaves_a_slow_node_inside_a_record_once_a_partition_ends` and `tests/bugs/manual/replica_stays_on_slow_follower.py`.
