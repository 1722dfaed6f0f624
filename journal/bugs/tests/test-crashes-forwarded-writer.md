# A test crashed a writer that a follower was forwarding

- **Found by** a developer: `second_primary_is_refused_unless_it_takes_over_or_the_first_has_exited` failed 5 of 36 runs on four busy cores. A second open was refused too.
- **Cause:** a claim that takes over 100 ms is also sent through the followers, and one of them can answer first. The test then dropped that writer. As `docs/guide/sqlite.md` says, the leader cannot see such a crash, and the role stays taken.
- **Fix:** the test first waits until no log node forwards a stream. It then passed 104 of 104 runs, on the same cores.
- **Lead:** by reading, a writer returns to the leader after about 2.5 s, not 0.5 s, because `wait_for_leader` also waits for its probes of the followers to time out.
- **Review,** by a tester who did not write it: the test was wrong, since the docs exclude that crash, and its assertions are unchanged.
  Its new wait allows 90 s, so it does not bound how long a writer stays forwarded.
