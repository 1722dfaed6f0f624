# An old cluster file opens no connection in a process that is connected

The storage fixes' tester found it in `ce456a9`. The script passes before that commit. Two log nodes move, a SQLite process follows them, and
the third goes down. Open connections still commit, but a new one with the same cluster file times out.

**Cause.** `get_store_slot` now requires a majority of the file's log addresses among the store's current ones, and does not compare those that the
store was opened with. Its fallback needs a log node at an address of the file.

**Fix.** A file with exactly the nodes that the compute was opened with finds it, wherever they have moved. That caused
[copy-at-old-addresses-commits-to-original.md](copy-at-old-addresses-commits-to-original.md).

**Test.** `tests/bugs/fixed/old_file_misses_open_compute.py`.
