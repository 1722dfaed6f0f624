# A page disk with less free space than data did not free itself (partly open)

**Found** as a limit of [the reserve for a collection](unpin-leaves-full-disk-failed.md), which 0.3.0 and other programs do not respect.
With 32 MiB of data, 128 MiB of expired versions, and 4 MiB free, the node stayed `failed`.

**Cause.** A collection always began at the oldest run, so its output was all of the data.

**Fix, in part.** A node that cannot write samples groups of adjacent expired runs, and folds each whose output fits and is a fifth smaller.
Flushes wait meanwhile, so that each step has the space that the last one freed.

No group fits if each run has rewritten all of the data. The node then rewrites one run without the pages that later expired runs overwrite or
discard. A prefix of the chain would then be wrong, so the run records the position that it requires. A store that ends earlier refuses reads, and
one of another history refuses to ingest or to open.

**Still open** if the rest of every run, with its filter, exceeds the free space, as on a disk with none. None of these was built:

- Freeing the inputs while the output is written needs runs that cover a range of pages, in the file format, the chain at start and rebuilds.
  Without that, a crash during the merge loses the copy.
- Punching holes in overwritten blocks needs no space, but the run's index must first say durably that they are gone. Its only copy ends the file, so that needs
  a new format whose torn append does not damage the run, and a rebuild that transfers holes.
- An automatic rebuild deletes an intact copy. One pin fills both copies, so both could decide to.

**Cost.** While it cannot write, a node spends up to a tenth of a thread on the samples. A rewrite reads up to one block of each later run for each page.
A run with a required end has version 4, which 0.3.0 refuses. Other runs keep version 3.

**Tests.** `a_disk_with_less_free_space_than_data_folds_the_runs_that_fit`, `a_disk_with_less_free_space_than_any_run_frees_itself`,
`runs_without_overwritten_pages_match_the_model` and `a_run_without_overwritten_pages_refuses_another_history`. In `tests/bugs/manual`,
`filled_page_disk_stays_full.py` and `rewritten_page_disk_stays_full.py`.
`a_disk_with_less_free_space_than_the_live_pages_of_any_run_frees_itself` is expected to fail.
