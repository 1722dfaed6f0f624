# Gaps that reach the limit of LSNs all end there

The storage fixes' tester found it in [the fix](saved-position-ends-gap-in-lost-history.md) `45e4e50`. Two default restores gave their first commits the same LSN,
9006099743113318, and `MIN` with the lost commit's token read the restored balance.

**Cause.** `find_pending_gap` adds a whole gap to a compute's saved LSN, and silently lowers the result to `MAX_ABOVE_LSN`. `mark-restored` checks only
the copy's end against that limit. Restores of one copy now accumulate while a compute keeps its directory: at the mean length, about 170 reach
the limit. The script gets there with `--above`.

**Fix.** A default gap that does not fit above an observation starts at the copy's end, and so has [the risk of any repeated restore](repeated-restore-reuses-lsns.md).

**Test.** `default_gap_starts_at_the_copy_if_it_does_not_fit_above_an_observation`, and `tests/bugs/manual/gap_at_limit_repeats_lsns.py`.
