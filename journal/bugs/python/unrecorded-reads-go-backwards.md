# Some reads did not raise the token

- **Found by:** The Django tester.
- **Symptom:** After a read in a streaming body, another thread or a closed connection, the client read an older balance.
- **Cause:** The middleware asked only its own thread's open connections, as the view returned.
- **Fix:** Each transaction raises the token as it ends. A thread outside a request is part of every request in progress. A streaming response sets a cookie that makes the client's later requests read at the log's end.
- **Test:** `tests/bugs/fixed/unrecorded_reads_go_backwards.py`.
- **Cost:** See [the design](../../design/python-transactions-and-sessions.md). A client that has got a stream pays a round trip to the log for each request. A restore that loses only what a stream has shown gives no `TOOOLD`.
