# A damaged run hides that a page copy is of another history

- **Found by** the tester of the page service's runs, from what [the wait for a verified history](diverged-copy-merges-its-runs.md) does not cover.
  The build before that change does the same.
- **How it showed:** the log was restored, and one page copy kept its newer disk, with a flipped bit in the trailer of its first newer run.
  It became `running`, and deleted the intact later runs, which held commits that the log had lost. A read matched the restored log.
  `docs/internals/page-service.md` promises that such a copy changes nothing.
- **Cause:** `load_chain` ends before the damaged run, and `verify_history` compares only that chain with the log.
  The first flush ends above the restore's gap, so `retire_superseded` removes every run outside the chain.
- **Fix:** `load_chain` also returns the end of the last intact run beyond the chain. `verify_history` compares that position,
  and such a store starts ingest or a rebuild only after the comparison.
- **Cost:** a copy with runs beyond its chain ingests nothing until it has read the log's status.
- **Limit:** if every run of the other history is unreadable, nothing shows that history, and the node replaces them.
- **Tests:** `a_copy_of_another_history_keeps_the_runs_after_a_damaged_one`, and `tests/bugs/manual/damaged_run_hides_other_history.py`.
