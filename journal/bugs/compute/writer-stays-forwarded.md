# A writer stays forwarded for 2.5 s

**Found by** a developer, [by reading](../tests/test-crashes-forwarded-writer.md). The leader cannot see the crash of a writer that a follower forwards.

**Cause.** `wait_for_leader` probes every node after 0.5 s, and waited for all of them. A follower holds a direct call until its timeout of 2 s.

**Fix.** It returns once the leader answers, if that took at most 100 ms. A slower leader could lose the next race to a follower again, so it keeps the old interval.
A new call starts the oldest batch again, so [the returns inside one batch are limited](../log-service/writer-stays-on-slow-follower.md).

**Test.** `probes_wait_for_the_followers_only_if_the_leader_is_slow_or_refuses`, in virtual time.
A first test timed the return on real sockets. It failed a third of its runs on a starved machine, probably because the leader then takes over 100 ms.
