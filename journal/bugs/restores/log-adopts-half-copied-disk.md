# A waiting log node adopted a directory that was still being copied

- **Found by:** A tester of the operator's tools, from a lead.
- **Symptom:** With two log disks lost, one was copied back under its waiting node. If the page nodes had missed the last commits and the primary started cold, 97 of 200 acknowledged commits vanished. Otherwise the log reported lost records until a restart.
- **Cause:** A missing `synced` file counted as position 0, so a segment that had partly arrived passed as a torn tail. The node never read the disk again.
- **Fix:** A copied manifest without its `synced` file is a lost disk, at a start and in `mark-restored` too. A start and a second reading also need that file to reach the manifest's position, because the lost disk's own file may still be there.
- **Test:** `tests/bugs/fixed/log_adopts_half_copied_disk.py`, with running observers, without them, over an old `synced` file, and with a restart during the copy, which a second tester showed the first fix to miss.
- **Cost:** A copy of a disk that lost power, whose `synced` file is behind its manifest, counts as lost. It is rebuilt from the others, or serves in a marked restore. A mark raises that file, since a third tester found that marked disks otherwise could not be copied again.

| Rejected | Why |
|---|---|
| Every missing `synced` file makes the disk lost | Three disks that were never copied would then refuse service for a lost hint (`opens_directories_with_a_missing_or_damaged_synced_marker`) |
| Adopt after two equal readings | A stalled copy reads the same twice |
