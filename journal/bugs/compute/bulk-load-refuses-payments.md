# A parallel bulk load got ordinary commits refused

- **Found by:** a tester of the attempt to fix [the collapse under overload](untagged-overload-collapses.md). No release had it.
- **Promise:** A bulk load with a long `TIMEOUT` leaves room for commits with a short one.
- **Symptom:** Beside 8 pipelines with `TIMEOUT 600000`, 116 of 122 small commits were refused. Without the refusal they take under 0.3 s of their 1 s.
- **Cause:** The port refused a commit at a sixteenth of its timeout, so it admitted the load up to a wait of 37 s, and the others up to 62 ms. The inbox is in order of arrival.
- **Fix:** The refusal for the sequencer's wait was undone.
- **Test:** `tests/bugs/fixed/bulk_load_refuses_payments.py`. It allows a tenth to fail, since a payment still waits behind the load's running commits: with 32 pipelines, one missed its timeout before the attempt too.
- **Cost:** The collapse under overload is open again.
