# A leader with packet loss stayed the leader

The overload tester found it: with 20% loss on the leader's link, 47 to 67% of commits succeeded, beside two healthy nodes.

**Cause.** Raft reacts only to silence. TCP turns loss into stalls that are shorter than the election timeout.

**Fix.** The leader averages, over 3.2 s, the share of time in which a follower's last heartbeat response is over 100 ms old. If that exceeds 20% for both, and they report a steady link to each other, it resigns
and stands for no election for 3.2 s. Raft's leadership transfer was not used, since it needs the lossy link to bring a follower level.

**Test.** `leader_resigns_if_its_links_to_both_followers_keep_stalling`. In three runs of `tests/bugs/manual/lossy_log_leader.py`, every commit succeeded from 5 s after the fault.

**Failed attempt.** Without the followers' reports, leaders resigned 24 times in one run of the crate's tests on a busy machine.

**Cost.** One field in the node protocol. A wrong resignation is a useless election, so a node waits 1 minute before the next, doubling up to 64.
