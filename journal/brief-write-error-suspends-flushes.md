# A brief write error suspends flushes for a whole collection

- **Found by** the tester of the page service's runs, from reading dad8291. The build before it passes.
  `docs/page-service.md` promises a retry each second.
- **How it showed:** a disk with ample space had no free inode for about 2 s. The node then stayed `failed`, with its durable LSN stopped,
  for another 8.1 and 9.0 s, while it rewrote its 1.1 GiB of data.
  The earlier build took 0.6 s, with 0.75 GiB. Ingest stops too once three memtables are full, which was not run.
- **Cause:** `free_full_disk` calls `collect_in_steps` after any failed flush, whatever the error and the free space. That holds `flush_lock`
  while it samples the expired runs and, if they would shrink by a fifth, while it merges them all.
- **Test:** `tests/bugs/open/brief_write_error_suspends_flushes.py`. It delays disk reads instead of writing a large shard,
  so that the sampling alone exceeds its timeout.
