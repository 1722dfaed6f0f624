# A log node whose disk had been full stayed failed

- **Found by:** A tester, and again through [a page node's merge](../page-service/page-merge-fails-log.md).
- **Symptom:** Once another program had filled the disk to the last byte, the node was `failed` until a restart, however much space came back.
- **Cause:** Every failed write failed the node, since a repeated fsync proves nothing.
- **Fix:** A write that gets `ENOSPC` or `EDQUOT` is repeated until it fits. The writer keeps every byte until its fsync succeeds, and each attempt writes all of them
  again, so that fsync does prove them durable. Meanwhile the node counts as low and full: it takes no entries and does not lead. A spare segment is given up instead.
  A failed fsync of the directory still fails the node.
- **Not chosen:** A restart inside the process. Its gRPC connections outlive the port, and would keep answering for the failed node.
- **Test:** `tests/bugs/fixed/full_log_disk_stays_failed.py`. Its tmpfs refuses writes, and never an fsync.
- **Cost:** None measured. A payload of over 128 KiB is now written at the end of its batch, with the same calls.
