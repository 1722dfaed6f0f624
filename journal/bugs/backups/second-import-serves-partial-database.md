# A second import puts half of the first in service

- **Found by** the tester of earlier leads. Of two imports into one running cluster, both failed, and the second said that "nothing was imported" and
  recommended `porthold promote`. A candidate takes over by itself. Commits were accepted, and after the compute's restart the missing balances read 0.
  Without any pause, 3 of 4 pairs that started within 10 ms of each other failed that way.
- **Cause:** `restore_backup` reads the epoch after `prepare_restore` has checked the target, so it can fence another import. It then takes that
  import's ids for a client's commit, and lowers the horizon that marks an unfinished import.
- **Fix:** the import claims the epoch after that of the status it has checked. If another writer came first, it checks the target again.
- **Test:** `tests/bugs/fixed/second_import_serves_partial_database.py`.
- **Cost:** none.
