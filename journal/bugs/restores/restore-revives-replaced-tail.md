# A restore reuses the LSNs of a replaced tail

- **Found by:** the requests' tester, by reading.
- **Promise:** After a marked restore, an LSN that a client holds keeps its meaning or gets `TOOOLD`.
- **Symptom:** The stopped disks were copied while only the leader's had the last commit. The other two started first, and a deposit took the balance to 1000 at LSN 154. After one marked restore, `MIN 154` and `AT 154` both returned 100.
- **Cause:** Two nodes with restart records discard the third one's uncommitted tail. The restore keeps the longest log, and begins its gap after that tail, so `--above` cannot cover it.
- **Fix:** The tail is kept, and its LSNs get `TOOOLD`. Each mark records its disk's term ends and observed commit, since recovery copies the tail to the other disks
  before any leader commits the gap. From the three marks, every node computes the same LSN: the common prefix of the two most up-to-date logs, or what one disk knew
  to be committed. It becomes the gap's `restored_lsn`, which the protocol and backups already carry. Copies of one disk share a start id, and count once.
  A page that the tail changed has a `page_lsn` inside the gap, so the primary rewrites a byte of it, unchanged, when it refuses such a commit.
- **Rejected, by reading:** Dropping the tail. The same three copies arise when that disk was copied last, and its tail is then acknowledged.
  Accepting a `CHECKLSN` that equals the `page_lsn`. The replacing commit can change the same page and end at the same LSN.
- **Cost:** If one disk was copied later than the others, or to all three nodes, the tokens of up to its last 2 s get `TOOOLD` although their commits are restored.
  The mark and the gap each have a new field.
- **Not covered:** Marks that 0.3.0 wrote, and a compute that was left running and replays the tail in the milliseconds before the gap commits.
- **Tests:** `restore_keeps_a_tail_that_one_disk_has_but_refuses_its_lsns`, `confirms_only_what_every_possible_leader_had`,
  `unconfirmed_tail_of_a_restore_keeps_its_changes_but_not_its_lsns` and `tests/bugs/manual/restore_revives_replaced_tail.py`.
