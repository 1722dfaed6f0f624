# A session went backwards after a restore

- **Found in** the project's own record: `MIN` with a token of the lost history read 100 after 1,000, as the manual allowed.
- **Cause.** `MIN` compared only numbers, and the restored history continues above every lost LSN.
- **Fix.** `MIN` checks its token against the gaps, as `SINCE` does, and gives `TOOOLD`. The client port checks before it raises the token to its connection's last LSN, which would hide the loss on a pooled connection.
- **Tests.** `session_token_in_the_gap_of_a_restore_is_too_old` in `porthold-compute`, the simulation's checker and `tests/independent/directed.py`. `query_across_a_restore_fails_instead_of_summing_two_histories` required the old answer, and now requires `TOOOLD`.
- **Cost.** A client must start a new session, with `MIN 0` or `LATEST`. A token from before the last restore takes a lock. Not measured.
