# A follower on a slow link never caught up

The log's tester found it: with 240 `LATEST` reads a second, the leader sent 899 MiB for 281 MiB of log over a 100 Mbit/s link.

**Cause.** After each heartbeat response the Raft library frees an in-flight slot, or repeats its probe, and each ReadIndex round is a heartbeat.
So nothing bounded the link's queue. Its overflow rewound the follower's position, and the repeats kept it full.

**Fix.** A heartbeat response causes no append while one waits for that link. That alone left a second livelock, in 2 of 24 runs of the test: copies of a
probe filled the buffers behind the queue, and the stream was reset about every 5 s. So a repeated probe is now an empty append after its entries, which are resent only if that is rejected.

**Test.** `status_calls_make_the_leader_repeat_no_entries_on_a_slow_link`, which sent 18 MB for 10 MB of log without the fix, and
`leader_repeats_no_probe_that_is_still_on_a_slow_link`.

**Cost.** A lost probe takes one more round trip and up to 100 ms to replace.
