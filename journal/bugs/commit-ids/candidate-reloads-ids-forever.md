# A candidate on a slow link never loaded the commit ids

A tester found it: at 100 Mbit/s, a restarted candidate received 390 MB in 40 s and loaded nothing.

**Cause.** A packet was a whole id file of 22 MB, and each check of the writer gave the load one second before discarding the partial packet.

**Fix.** Packets have at most 1.25 MiB, as in an export. The load runs beside the checks of the writer, and resumes from its last packet every 10 s.
It so progresses from about 1 Mbit/s.

**Tests.** `ids_are_sent_in_small_batches_after_the_times_of_the_forgotten_ones`, `slow_load_of_ids_outlasts_a_candidates_polls_and_does_not_delay_them`,
and `tests/bugs/manual/candidate_reloads_ids_forever.py`.

**Cost.** None.
