# A brief read error retired an intact shard

**Found by** the page service's tester. One second of `EIO` on both copies left both `failed`, even after a restart.

**Cause.** Any I/O error marked a run as damaged, and no `.damaged` file was examined again.

**Fix.** An I/O error fails only its read. The node retries that range each second, and sets the run aside after 10 failures, so that a bad sector is still rebuilt. Before each attempt to copy from a peer, it restores the `.damaged` files that verify in full, which covers longer interruptions.

**Test.** `a_read_error_marks_a_run_for_a_retry_and_not_as_damaged`, `restores_an_intact_run_that_was_set_aside`, and `tests/bugs/manual/transient_read_error_discards_shard.py`.

**Cost.** The rebuild after a bad sector starts 10 s later, and reads the damaged file first.
