# Each expired request parsed the cluster file

- **Found by:** a tester of the clients.
- **Symptom:** With 60,000 requests to a dead node, a non-blocking poll took up to 6.5 s.
- **Cause:** Each expiry checked whether the cluster file describes another database.
- **Fix:** Requests that expire within 20 ms share one check. All end after 1.1 s.
- **Test:** `expiry_parses_cluster_file_per_request`.
- **Cost:** None.
