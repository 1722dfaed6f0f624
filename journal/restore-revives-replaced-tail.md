# A restore reuses the LSNs of a replaced tail

- **Found by:** the requests' tester, by reading.
- **Promise:** After a marked restore, an LSN that a client holds keeps its meaning or gets `TOOOLD`.
- **Symptom:** The stopped disks were copied while only the leader's had the last commit. The other two started first, and a deposit took the balance to 1000 at LSN 154. After one marked restore, `MIN 154` and `AT 154` both returned 100.
- **Cause:** Two nodes with restart records discard the third one's uncommitted tail. The restore keeps the longest log, and begins its gap after that tail, so `--above` cannot cover it.
- **Open.** Two fixes were judged by reading, and neither was built:
  - Dropping the tail that only one disk has. The same three copies arise when that disk was copied last, and its tail is then acknowledged.
    The restore would lose commits that it has, and fail page nodes that are no newer than it.
  - Keeping the tail, and answering `TOOOLD` for its LSNs. A page that it changed has such a `page_lsn`, so `CHECKLSN` would fail on that page for good,
    unless a gap also counted as a change of those pages. That needs a new bound in the gaps of the protocol and of backups, and is the one left to try.
- **Test:** `tests/bugs/open/restore_revives_replaced_tail.py`.
