# A committed id got `TOOOLD` after an import

- **Found by** the tester who checked client histories: 139 resends of successful commits were told to read again, which invites a second payment.
- **Cause.** The sequencer validated `CHECKLSN` and `SINCE` before it checked whether the id might have been forgotten.
- **Fix.** The id is settled first: its outcome, then a failed search, then `EXPIRED`. That also covers `ERR` for an LSN past the log's end.
- **Test.** `forgotten_id_is_expired_whatever_lsn_it_checks` in `porthold-compute`.
- **Cost.** None.
