# A slow link never delivers a large entry

**Found** by two runs of `.ci/run`, on a machine whose host withheld much of its processor time.
`leader_repeats_no_probe_that_is_still_on_a_slow_link` counted 18.8 and 16.9 MB for 10.1 MB of log, because late timers had slowed the test's proxy.
At 150 kB/s, an entry or a commit of 1 MiB did not arrive in 60 s.

**Wrong guesses.** Receive buffers of 2 and 32 MiB (8 runs), and a pause of over 2 s during the catch-up (11 runs), changed nothing. Nor did 48 parallel runs.

**Cause.** An HTTP/2 frame could have 1 MiB, and hyper's keepalive counts only whole frames as received. After a second inside one frame, the receiver sent a ping.
The reply waited behind the data, and the receiver closed the connection after 4 s (`keep-alive timed out`), which discarded the partial message.

**Fix.** Frames have at most 65 KiB, in both directions, so a link of 67 kB/s or more causes no ping while it delivers data.
A shaped link of 75 kB/s [still failed](slow-link-resends-commit.md).

**Tests.** `follower_receives_a_large_entry_at_150_kilobytes_a_second` and `writer_appends_a_large_commit_at_150_kilobytes_a_second` time out without the fix.

**The test proxy** makes up for late timers since 2e09c9b, so that each test has the rate that it states. A developer who did not write that change judged it
not quite as strict: timer rounding had made the links 10 to 40% slower than stated. The two new tests use a link over six times slower than the old ones.
