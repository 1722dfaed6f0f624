# A leader repeats entries over a link of a few Mbit/s

**Open.** Two runs of `.ci/run` found it, on a machine whose host withheld much of its processor time.
`leader_repeats_no_probe_that_is_still_on_a_slow_link` counted 18.8 and 16.9 MB for 10.1 MB of log. The follower caught up.

**Wrong guesses.** Receive buffers of 2 and 32 MiB (8 runs), and a pause of over 2 s during the catch-up (11 runs), changed nothing. Nor did 48 parallel runs.

**Cause.** The test's proxy slept after each read, so late timers lowered its rate. With 3,500 ns a byte instead of 1,000, the test counted 16.5 MB.
The slow connection is reset about every 6 s, presumably because the HTTP/2 keepalive of 4 s expires behind the queued entries.
Each reset would discard a partial message of up to 1 MiB.

**Fix.** None for the resets. The proxy now makes up for late timers, so that each test has the rate that it states. No limit or workload has changed.

**Lead.** In the second of those runs, `new_leader_knows_that_the_writer_has_closed` found no leader for 60 s. That is not explained.
