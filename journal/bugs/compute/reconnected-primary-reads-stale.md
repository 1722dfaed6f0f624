# A primary that reconnects during a takeover reads an old balance

- **Found by** the core's tester, from `porthold-compute/src/lease.rs`.
- **How it showed.** A proxy resets a SQLite primary's log connections for 2 s. Another process opens with `takeover=1`, and its claim is delayed.
  The primary reconnects, commits, reads, and is cut off. The claim arrives, and the successor raises a balance from 1 to 21.
  The old primary then reads 1 with no error: in 7 of 10 runs on a loaded machine, and in 0 of 3 without the reset.
- **Promise.** A read in the primary's process includes every commit acknowledged before it, because every successor waits 0.8 s.
- **Cause.** `compute_lease_wait` uses the status that the successor read before its claim. That status showed the writer as absent, so it does not wait.
  But a writer that is absent because its connection ended can reconnect in the same epoch (`record_activity` in `presence.rs`), and take a new lease.
  The claim is conditional only on the epoch.
- **The same mistake,** by the code: `Condition::Closed` and `Condition::Vacant` use that status too, so `role=primary` can fence a writer that is active again.
  A new leader shows a lost writer as active for 1 s and then as absent, so a lease from that second also outlasts the report.
- **Fix.** With each acknowledgement, the log says whether the replaced writer was open when the new one connected. A leader that the old writer never reached
  says so for its first 2 s. The successor then waits for the lease, whatever its earlier status showed. So does one whose claim was interrupted.
- **Rejected.** Waiting after every embedded writer would delay each ordinary reopening by 0.8 s.
- **Cost.** A field in protocol 5, and 0.8 s for the successor of an embedded writer that did not close itself, in the first 2 s of a log leader.
  That a returned writer can be fenced without `takeover=1` remains `proxy_reset_frees_primary_role`.
- **Tests.** `successor_waits_for_a_writer_that_reconnected_before_the_claim` fails without the fix. `next_writer_learns_whether_an_absent_writer_has_returned`
  covers the log's part, and `tests/bugs/manual/reconnected_primary_reads_stale.py` real processes.
