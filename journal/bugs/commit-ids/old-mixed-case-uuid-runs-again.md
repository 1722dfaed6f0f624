# An old mixed-case UUID runs again in another case

**Not a bug of this release.** It was left by [ignoring a UUID's case](../../design/client-lsns-and-id-clocks.md#letter-case). A payment that 0.2.0 committed with a mixed-case UUID pays twice
when it is resent in lower case after the upgrade.

**Cause.** Releases 0.1.0 and 0.2.0 stored the hash of the id as it was spelled. A lookup tries the spelling as sent, lower case and upper case.

**Why no fix is possible.** The hash does not reveal the spelling, so no upgrade can convert it, and a lookup would have to try each.

| Option | Result |
|---|---|
| Try every spelling of each new UUID | A UUID with `k` letters has 2^k: 21,000 for a UUIDv4 on average, and up to 2^32 |
| Try them only if an old outcome has the same digest | Equal operations are common, as with a counter, and each such commit has that cost |
| Refuse a UUID whose digest equals an old outcome's | New commits of that counter fail for a day |

Both releases took the two spellings for two ids themselves, so such a client paid twice before the upgrade too. The case ends 24 hours after the
upgrade, with the stored id, and that upgrade's steps say so.

**Test.** `tests/bugs/fixed/old_mixed_case_uuid_keeps_outcome.py` resends the stored spelling.
Commit `faf9f36` wrote its fixture: `up --detach --replicas 0 --copies 1 --page-count 2048
--cache-size 8MiB --log-memory 8MiB`, then `TXN.COMMIT ID ADD 9 0 100` and `down`. 0.1.0 was not run.
