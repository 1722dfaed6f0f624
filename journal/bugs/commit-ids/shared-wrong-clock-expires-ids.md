# One forgotten time expired every earlier one

It was a known issue: after all clocks had been a day ahead, new UUIDv7 ids got `EXPIRED` for a day. The commits' tester found the other
form, `since_does_not_protect_uuid`: the first attempt of a UUIDv7 from five minutes ago got `EXPIRED` despite a current `SINCE`.

**Cause.** The primary and the log kept only the greatest time of the forgotten ids.

**Fix.** They keep up to 64 ranges of seconds (`IdAgeSet`). An absent id of any other second never ran as a dated one. The log saves the set in its
snapshot when it drops an id file, and sends it to a starting primary. Older data has only the maximum, which stands for every time through it.
An id that is over an hour old and has no `SINCE` is still compared with the maximum, since it may have been stored as undated and have left the archive.

**Tests.** `id_from_a_time_when_every_clock_was_ahead_expires_no_other`, `old_uuid_with_since_runs_unless_an_id_of_its_second_is_forgotten`,
`ids_are_sent_in_small_batches_after_the_times_of_the_forgotten_ones`, and both scripts in `tests/bugs/manual`.

**Cost.** The log reads each id file once more.

**What remains.** [A new id in a second of forgotten ones](since-uuid-shares-forgotten-second.md) gets `EXPIRED`.
