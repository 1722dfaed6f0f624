# An old cluster file opens no connection in a process that is connected

The storage fixes' tester found it in `ce456a9`. The script passes before that commit. Two log nodes move, a SQLite process follows them, and
the third goes down. Open connections still commit, but a new one with the same cluster file times out.

**Cause.** `get_store_slot` now requires a majority of the file's log addresses among the store's current ones, and does not compare those that the
store was opened with. Its fallback needs a log node at an address of the file.

**Failed attempts.** Accepting any file with exactly the nodes that the compute was opened with caused
[copy-at-old-addresses-commits-to-original.md](../restores/copy-at-old-addresses-commits-to-original.md). Accepting it while none of its log nodes answers caused
[starting-copy-commits-to-original.md](../restores/starting-copy-commits-to-original.md).

**Fix.** While no log node of the file answers, its page nodes are the evidence. If all of them are the open compute's, and one advertises that
compute's log, the file cannot be that of a working copy, which would have no page service.

**Cost.** With a paused log node, such an open first waits for it, for half its timeout and at most 3 s.

**Still open** if a page node has moved too. The file then cannot be distinguished from the equal file of a restored copy that has yet to start at most of those addresses.
A commit to the wrong database is worse than a failed open, so the open times out, as in a new process. An updated cluster file avoids it.

**Test.** `tests/bugs/fixed/old_file_misses_open_compute.py`, and `tests/bugs/fixed/old_file_misses_moved_cluster.py` for the remainder.
