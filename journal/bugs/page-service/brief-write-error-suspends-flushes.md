# A brief write error suspends flushes for a whole collection

- **Found by** the tester of the page service's runs, from reading dad8291. The build before it passes.
  `docs/internals/page-service.md` promises a retry each second.
- **How it showed:** a disk with ample space had no free inode for about 2 s. The node then stayed `failed`, with its durable LSN stopped,
  for another 8.1 and 9.0 s, while it rewrote its 1.1 GiB of data.
  The earlier build took 0.6 s, with 0.75 GiB. Ingest stops too once three memtables are full, which was not run.
- **Cause:** `free_full_disk` calls `collect_in_steps` after any failed flush, whatever the error and the free space. That holds `flush_lock`
  while it samples the expired runs and, if they would shrink by a fifth, while it merges them all.
- **Fix:** `collect_in_steps` starts only if a lack of space can explain the failure: flushes wait for the reserve, or the free space is under
  48 MiB plus twice the memtables. If failed merges have stopped ingest, the runs count too.
- **Limit:** a collection that began on a full disk still delays flushes until it ends, even if space is added meanwhile.
- **Tests:** `a_disk_with_space_for_flushes_is_not_collected_in_steps`, and `tests/bugs/manual/brief_write_error_suspends_flushes.py`.
  The script delays disk reads instead of writing a large shard, so that the sampling alone exceeds its timeout.
