# A long stall pauses a busy client's commits (open)

- **Found by** the runs of [forty replicas on separate machines](../../design/separate-machines.md#release-060).
- **Symptom:** after a silence, a few clients refused nearly all of their commits with `OVERLOADED` for 16 to 21 s, beside a healthy primary. It happened in three runs.
- **Likely cause:** a client is exempt from the backoff for 1 s after 64 quick replies. A longer stall ends that, and one late commit then starts a backoff. Each heartbeat that is 25 ms late
  starts another pause, so the client never gets 64 quick replies again, and the backoff lasts for its lifetime of 5 to 25 s.
- **Fix:** none yet. The exemption could count only time in which the node answers. That needs the overload matrix, whose limited links the backoff exists for.
- **Test:** `a_client_with_a_high_rate_resumes_after_a_long_stall`, which is expected to fail. It shows that mechanism in the window alone. The symptom was not reproduced on one machine.
