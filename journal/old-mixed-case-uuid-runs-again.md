# An old mixed-case UUID runs again in another case

**Open.** It was left by [ignoring a UUID's case](client-lsns-and-id-clocks.md#letter-case). A payment that 0.2.0 committed with a mixed-case UUID pays twice
when it is resent in lower case after the upgrade.

**Cause.** Releases 0.1.0 and 0.2.0 stored the hash of the id as it was spelled. A lookup tries the spelling as sent, lower case and upper case.

**Fix.** None. Finding every other spelling takes up to 2^32 lookups.

**Test.** `tests/bugs/open/old_mixed_case_uuid_runs_again.py`.
Commit `faf9f36` wrote its fixture: `up --detach --replicas 0 --copies 1 --page-count 2048
--cache-size 8MiB --log-memory 8MiB`, then `TXN.COMMIT ID ADD 9 0 100` and `down`. 0.1.0 was not run.
