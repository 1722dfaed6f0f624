# Near the limit of LSNs, a restore ignores the restart records

The recovery tester showed this cost of [the fix](gap-at-limit-repeats-lsns.md) `14ffa53`, which the manual did not state. The behavior before it was worse.

**Symptom.** The lost history was 2^44 below 2^53. All three restart records and the primary knew its LSN, yet a default restore continued at 6.7e13, with no warning from `mark-restored`.
`MIN` with the lost token timed out instead of getting `TOOOLD`. `docs/reference/restores.md` says that one restart record prevents that.

**Cause.** If a whole default gap does not fit above the highest LSN, `find_pending_gap` drops that LSN, although a shorter random gap would fit.
The record's LSN never decreases, so later restores drop it too.

**Fix.** Such a gap takes a random eighth to quarter of the LSNs that are left. A mark with `--above` ignores an observation past the limit, which ended
its gap at the limit, just below the lost LSNs.

**Cost.** The shorter gap covers less log that no node remembers. With under 8 GiB left no gap can cover the lost history, and the restore has
[the risk of any repeated one](repeated-restore-reuses-lsns.md).

**Tests.** `default_gap_shrinks_to_fit_above_a_restart_record`, `requested_gap_does_not_end_just_below_an_observation_past_the_limit` and `tests/bugs/manual/restore_near_limit_ignores_records.py`.
