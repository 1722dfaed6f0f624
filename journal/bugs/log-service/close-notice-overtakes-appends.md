# A follower forgets that its leader has exited

**Found** by `.ci/run`: `new_leader_knows_that_the_writer_has_closed` had no leader for 60 s. Alone, it stalled in 3 of about 460 runs.

**Wrong guesses.** A starved machine, and a successor that lacked the voter's last entry. A trace of the Raft task's events showed equal logs.

**Cause.** When the leader's stream ends, a follower ends its lease, so that it votes at once. That notice uses the control queue, and overtook the appends
that the same stream had left in the bulk queue. They renewed the lease. With default settings that delays a failover by up to an election timeout or two;
the test's voter has a timeout of 60 s.

**Fix.** The Raft task applies the notice once the bulk queue is empty. It costs nothing.

**Test.** `follower_votes_early_although_appends_were_queued_when_the_leader_exited` fails without the fix. The presence test has the same steps, and passed 500 runs of 500.
