# A restore reuses the LSNs of a replaced tail

- **Found by:** the requests' tester, by reading.
- **Promise:** After a marked restore, an LSN that a client holds keeps its meaning or gets `TOOOLD`.
- **Symptom:** The stopped disks were copied while only the leader's had the last commit. The other two started first, and a deposit took the balance to 1000 at LSN 154. After one marked restore, `MIN 154` and `AT 154` both returned 100.
- **Cause:** Two nodes with restart records discard the third one's uncommitted tail. The restore keeps the longest log, and begins its gap after that tail, so `--above` cannot cover it.
- **A fix to try:** begin the gap at the last LSN that the copies prove committed.
- **Test:** `tests/bugs/open/restore_revives_replaced_tail.py`.
