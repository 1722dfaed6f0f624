# A long stall paused a busy client's commits

- **Found by** the runs of [forty replicas on separate machines](../../design/separate-machines.md#release-060).
- **Symptom:** after a silence, a few clients refused nearly all of their commits with `OVERLOADED` for 16 to 21 s, beside a healthy primary. It happened in three runs.
- **Likely cause:** a client is exempt from the backoff for 1 s after 64 quick replies. A longer stall ends that, and one late commit then starts a backoff. Each heartbeat that is 25 ms late
  starts another pause, so the client never gets 64 quick replies again, and the backoff lasts for its lifetime of 5 to 25 s.
- **Fix:** the exemption runs out only as replies arrive, by at most 100 ms for each. Qualifying for it still takes 64 replies in one real second, so pauses cannot make a light client look busy.
- **Test:** `a_client_with_a_high_rate_resumes_after_a_long_stall` shows that mechanism in the window alone, and `a_client_whose_rate_has_fallen_pauses_again` its limit. The symptom was not reproduced on one machine, so the fix is not confirmed on a fleet.
- **Cost:** a client whose rate has fallen starts its first backoff up to ten commits later.
