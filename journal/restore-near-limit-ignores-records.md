# Near the limit of LSNs, a restore ignores the restart records

**Open.** The recovery tester showed this cost of [the fix](gap-at-limit-repeats-lsns.md) `14ffa53`, which the manual does not state. The behavior before it was worse.

**Symptom.** The lost history was 2^44 below 2^53. All three restart records and the primary knew its LSN, yet a default restore continued at 6.7e13, with no warning from `mark-restored`.
`MIN` with the lost token timed out instead of getting `TOOOLD`. `docs/operations.md` says that one restart record prevents that.

**Cause.** If a whole default gap does not fit above the highest LSN, `find_pending_gap` drops that LSN, although a shorter random gap would fit.
The record's LSN never decreases, so later restores drop it too.

**Test.** `tests/bugs/open/restore_near_limit_ignores_records.py`.
