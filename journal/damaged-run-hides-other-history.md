# A damaged run hides that a page copy is of another history

- **Found by** the tester of the page service's runs, from what [the wait for a verified history](diverged-copy-merges-its-runs.md) does not cover.
  The build before that change does the same.
- **How it showed:** the log was restored, and one page copy kept its newer disk, with a flipped bit in the trailer of its first newer run.
  It became `running`, and deleted the intact later runs, which held commits that the log had lost. A read matched the restored log.
  `docs/page-service.md` promises that such a copy changes nothing.
- **Cause:** `load_chain` ends before the damaged run, and `verify_history` compares only that chain with the log.
  The first flush ends above the restore's gap, so `retire_superseded` removes every run outside the chain.
- **Test:** `tests/bugs/open/damaged_run_hides_other_history.py`.
