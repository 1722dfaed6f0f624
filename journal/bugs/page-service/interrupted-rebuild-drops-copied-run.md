# An interrupted rebuild deleted a run that it had copied

**Found by** the page service's tester, on an old disk whose first run ended after the source's.

**Cause.** Opening a store took the chain that ends last, and removed the copied run as the leftover of a merge.

**Fix.** While the node's own files end later, the file `importing` keeps both chains, and the node offers the ends of both. Removing the own files first could lose the last copy of some changes.

**Test.** `resumes_an_import_whose_runs_end_before_the_stores_own`, and `tests/bugs/manual/interrupted_rebuild_drops_copied_run.py`.

**Cost.** None.
