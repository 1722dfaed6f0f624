# A large commit does not cross a link of 75 kB/s

**Found by** the tester of leases, on TLS links with `tc tbf` and a queue of 200 ms. It outlasted the fix of [slow-link-repeats-entries.md](slow-link-repeats-entries.md).

**How it showed.** A commit of 1.08 MB got `UNKNOWN` after 60 s, in which the primary sent 4.5 MB. A follower behind such a link received 4.7 MB and still lacked the commit.
A developer found the same for a recovering log node, a page node, a replica and a relay's child.

**Causes and fixes.** Four timeouts discarded a partial message, and the next attempt had no more time.

| Timeout | Cause | Fix |
|---|---|---|
| HTTP/2's keepalive | After 1 s inside one frame, the receiver sent a ping. The reply waited behind 300 kB for over 4 s. Until it is written, `h2` also reads nothing: `ss` showed the leader's heartbeats unread in the socket of a writer that called it silent | No pings. Each end writes an ignored frame every 0.5 s, and closes after 5 s with no byte |
| The writer's 400 ms | A full queue drops packets, which stalls the acknowledgements | It doubles with each silent call, until a batch is acknowledged |
| A subscription's 400 ms and 2 s | They count whole chunks of 64 KiB. Each new attempt's confirmation then waited for over 2 s behind the records that the other attempts had requested | After a silent source, attempts and chunks get 4 s more, which doubles up to 32 s |
| A relay's 5 s for one message | A chunk has 256 KiB | 30 s in a batch of 64 KiB or more |

Page copies and the log's other transfers already triple their timeout, and share the keepalive. They were not run on a slow link.

**A failed attempt.** At first one heartbeat ended a subscription's extra time, and attempts got none. No subscriber then had the commit after 60 s:
a log node sends heartbeats while it reads a large batch, and no attempt ended within 2 s.

**Result** at 50 kB/s, where the commit needs 22 s. Each is one run on a busy machine, and none finished in 60 s before.

| Primary | Follower | Recovering log node | Page node | Replica | A relay's child |
|---|---|---|---|---|---|
| 40 s | 35 s | 42 s | 31 s | 44 s | 63 s |

**Cost.** Protocol 6 requires the heartbeats. A writer or subscriber whose second source in a row is silent leaves it later, after 0.8 s or 4.4 s.
A child that stops inside a large batch keeps its slot for 30 s. A child's trials still take much of a slow link.

**Tests.** `writer_and_follower_transfer_a_commit_at_40_kilobytes_a_second`, `writer_appends_a_commit_that_takes_longer_than_the_time_between_stalls`,
`receives_a_record_whose_chunks_outlast_the_silence_timeout`, `replaces_a_silent_source_although_a_handshake_outlasts_the_attempt_timeout`,
`child_receives_a_large_record_at_40_kilobytes_a_second` and `tests/bugs/manual/slow_link_resends_commit.py`.
