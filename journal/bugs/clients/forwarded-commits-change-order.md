# A forwarded commit overwrote its connection's next one

- **Found by:** a tester.
- **Symptom:** `PRIMARY 100 TXN.COMMIT first` got `UNKNOWN` during a slow fetch. `second` was acknowledged, and `first` then overwrote it.
- **Cause:** Forwarded commits are independent tagged requests on the primary, and the inner command outlived the outer timeout.
- **Fix:** The inner `TIMEOUT` is at most what remains of the outer one, so the primary's reply normally arrives, and any reply fixes the order. A delayed link still
  leaves a commit with no reply. The connection then admits only that id until it has an outcome. Another id waits up to 1 s for the late reply, and otherwise gets `LOADING` and a closed connection.
- **Rejected:** Closing at the `UNKNOWN` breaks the documented resend on the same connection. Resending for the client could commit a payment hours after it gave up.
  Settling the id with a failing check would report a conflict that never happened.
- **Test:** `forwarded_commits_change_order`, and `delayed_forwarded_commit_changes_order` for the link.
- **Cost:** An untagged client that gives up on an unanswered commit gets one `LOADING`, and reconnects. Tagged requests, and so the libraries, are not affected.
