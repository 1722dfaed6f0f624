# `--create` started a new history beside a disk without its manifest

A tester found it: two empty log disks were started with `--create`, the third had a damaged manifest, and the log accepted commits from LSN 0.

**Cause.** A created disk counts as lost only if some node has seen an election, and the term was lost with the manifest.

**Fix.** A disk with segments or id files has a term of at least 1, whether its manifest is damaged or missing.

**Tests.** `creates_no_database_beside_a_disk_that_has_lost_only_its_manifest` and `tests/bugs/fixed/damaged_manifest_starts_new_history.py`.

**A second case.** That script failed once on a loaded machine. Deleting the third disk's segment gives the same result, so that node had probably not yet received a record.
A damaged manifest now has a term of 1 by itself (`creates_no_database_beside_a_damaged_manifest_with_no_segment`).

**Cost.** None.
