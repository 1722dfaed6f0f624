# A replica stays on a slow follower (open)

**Found by** the tester of keepalive. It came with 31aa388, the fix of [slow-link-resends-commit.md](slow-link-resends-commit.md).

**How it showed.** One follower sent 50 kB/s, and a replica was cut from the other log nodes for a few seconds, in which 4 MB were committed.
After the repair, `LATEST` had no result for 20 s in 10 of 12 runs. Two of them waited longer, and needed 51 and 55 s. Before 31aa388 it took at most 0.6 s, in 5 runs.

**Cause.** `check_sources` starts no trial in the grace period that follows a silent source. Each chunk renews that period, and only a whole batch of up to 512 KiB
shortens it, by 400 ms. So a slow source keeps its subscriber, although fast ones are reachable. Page nodes run the same code.

**Test.** `tests/bugs/manual/replica_stays_on_slow_follower.py`.
