# After a restore, a resend returns an LSN that `MIN` refuses

- **Found by:** the tester of restored tails, as a lead.
- **Promise:** A commit's LSN serves as a session token.
- **Symptom:** A restore kept a commit that only one disk had. Its resend returned LSN 1529, and `MIN 1529` got `TOOOLD`. A session with the token 0 adopts that LSN, and must be replaced.
- **Cause:** [The restore refuses the tail's LSNs](restore-revives-replaced-tail.md), and a resend returns the LSN of the first attempt.
- **Fixed in part:** The connection adopted the LSN too, so even `MIN 0` got `TOOOLD` on it. The port now ignores such an LSN when it raises `MIN`.
- **Open for the LSN itself. Rejected, by reading:** Accepting the LSN. The lost history may have given the same number to another commit.
  Returning an LSN above the gap. The id would have two outcomes, and a `CHECKLSN` with the second would miss the tail's later changes, which loses an update.
  Reserving one LSN above the gap, which `MIN` accepts and `CHECKLSN` refuses. That loses no update, but an acknowledged commit leaves the same three disks, and its resend must return the first LSN.
- **Tests:** `min_0_is_accepted_after_a_resend_has_returned_an_unconfirmed_lsn`. For the rest, `min_accepts_the_lsn_of_a_resend_after_a_restore`, which is expected to fail, and `tests/bugs/manual/resend_returns_refused_lsn.py`.
