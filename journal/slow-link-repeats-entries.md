# A leader repeats entries over a slow link

**Open.** Two runs of `.ci/run` found it, on a machine whose host withheld much of its processor time.
`leader_repeats_no_probe_that_is_still_on_a_slow_link` counted 18.8 and 16.9 MB for 10.1 MB of log. The follower caught up.

**Wrong guesses.** Receive buffers of 2 and 32 MiB (8 runs), and a pause of over 2 s during the catch-up (11 runs), changed nothing. Nor did 48 parallel runs.

**Cause.** The test's proxy slept after each read, so late timers lowered its rate. With 3,500 ns a byte instead of 1,000, the test counted 16.5 MB.
Even in passing runs, the slow connection is reset about every 6 s, presumably because the HTTP/2 keepalive of 4 s expires behind the queued entries.
Each reset would discard a partial message of up to 1 MiB, so a link of 200 kB/s may make little progress.

**Fix.** None for the resets. The proxy now makes up for late timers, so that each test has the rate that it states. No limit or workload has changed.

**Review,** by reading, by a developer who did not write it: not quite as strict. Timer rounding had made the links slower than stated, by an estimated 10 to 40%,
so three tests are easier and one is stricter. A late timer now permits a burst. The case of 3,500 ns a byte still needs a test that is expected to fail.

**Lead.** In the second of those runs, `new_leader_knows_that_the_writer_has_closed` found no leader for 60 s. That is not explained.
