# After a stall of the log, a stalled primary lost its role

- **Found by:** The SQLite tester.
- **Symptom:** The log was paused for 7 s, and the primary just before it resumed. An open without `takeover=1` then succeeded, in 10 of 12 rounds.
- **Cause:** The writer's keepalive had closed its connection. The leader read the old heartbeats from its buffer as new, and took the end that followed for the writer's exit.
- **Fix:** The end of a stream decides nothing for 4 s after a gap of 4 s in its packets.
- **Test:** `end_of_a_stream_after_a_stall_of_the_leader_decides_nothing`, and `tests/bugs/manual/stalled_primary_loses_role.py`, now 0 of 6 rounds.
- **Cost:** A primary that crashes within those 4 s, or while the leader has spent 4 s on one append, needs `takeover=1`.
