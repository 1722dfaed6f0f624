# A read missed a commit that `PRIMARY` had acknowledged on its connection

- **Found by:** a tester, with no fault.
- **Symptom:** On a replica, `PAGE.READ`, `PRIMARY ... TXN.COMMIT`, `PAGE.READ` in one pipeline returned the old balance. So did `MIN 0` after the reply.
- **Cause:** The forwarded reply was passed on as bytes, so it did not raise the connection's LSN. The second `LATEST` read also reused the first one's confirmation of the log's end.
- **Fix:** A forwarded commit's LSN takes the path of a plain commit's. `PRIMARY` also drops the confirmation, for replies that have no LSN.
- **Test:** `read_misses_forwarded_commit`.
- **Cost:** A `MIN` read after a forwarded commit waits for its replay, and a pipelined `LATEST` read takes one more round trip to the log.
