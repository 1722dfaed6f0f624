# A C commit succeeded without an operation that was added after a send

- **Found by:** a tester of the C API.
- **Symptom:** A send failed. The caller added the credit, which failed too, and sent again. That returned `PORTHOLD_OK` with only the debit.
- **Cause:** The refusal of a late operation was not stored, although the header lets a caller check only the send.
- **Fix:** Every later send or finish fails: with the same error if no attempt can have committed, and otherwise with `PORTHOLD_UNKNOWN`. In Rust, `finish_commit` now compares the operations as well as the id.
- **Test:** `added_operation_after_send_is_dropped`, and `api_test.c` for an attempt that has committed.
- **Cost:** None.
