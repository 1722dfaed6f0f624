# A resend in a chain confirmed earlier commits that were then lost

- **Found by** the SQLite and embedding tester. With every log node killed, `wait` on a resent id returned `Ok`, and the deposit before it in the chain was gone after the restart.
- **Cause.** A duplicate waited only for its original record, which was durable long before.
- **Fix.** The chain keeps the acknowledgement of its highest LSN, and each `PendingCommit` waits for that too. A resend still returns its original LSN.
- **Test.** `resend_in_a_chain_waits_for_the_earlier_commits` in `porthold-compute`.
- **Cost.** One reference count for each chained commit. Not measured.
