# A merge that could not fit filled a log node's disk

- **Found by:** A tester.
- **Symptom:** With less free space than data, a collection wrote until `ENOSPC` every 10 s. On Btrfs, a log node on that disk failed until its restart.
- **Cause:** No collection compared its output with the free space.
- **Fix:** A merge whose inputs exceed the free space first estimates its output, and fails without writing if that is over 16/15 of the free space. A merge that barely fits, or barely does not, can still fill the disk, and a log node then [waits for space](../log-service/full-log-disk-stays-failed.md).
- **Test:** `a_merge_whose_output_cannot_fit_is_refused_before_it_writes` in `porthold-pageserver`, and `tests/bugs/manual/page_merge_fails_log.py`.
- **Cost:** Such a merge first samples 512 pages.
