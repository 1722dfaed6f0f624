# A leader once sent most entries twice over a slow link

**Open, and not reproduced.** In one run of `.ci/run` on a slow machine, `leader_repeats_no_probe_that_is_still_on_a_slow_link` counted 18.8 MB
for 10.1 MB of log. The follower caught up. The test is unchanged.

**Attempts.** It passed 48 parallel runs at a load average near 200, 8 runs with receive buffers of 2 and 32 MiB, and 11 runs with a pause of over 2 s
during the catch-up.

**Lead.** Even in passing runs the slow connection is reset about every 6 s. Presumably the HTTP/2 keepalive of 4 s expires behind the queued entries.
Each reset discards a partial message of up to 1 MiB, so a slower link may make little progress. Try a rate of 200 kB/s.
