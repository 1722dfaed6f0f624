# Gaps that reach the limit of LSNs all end there

**Open.** The storage fixes' tester found it in [the fix](saved-position-ends-gap-in-lost-history.md) `45e4e50`. Two default restores gave their first commits the same LSN,
9006099743113318, and `MIN` with the lost commit's token read the restored balance.

**Cause.** `find_pending_gap` adds a whole gap to a compute's saved LSN, and silently lowers the result to `MAX_ABOVE_LSN`. `mark-restored` checks only
the copy's end against that limit. Restores of one copy now accumulate while a compute keeps its directory: at the mean length, about 170 reach
the limit. The script gets there with `--above`.

**Test.** `tests/bugs/open/gap_at_limit_repeats_lsns.py`.
