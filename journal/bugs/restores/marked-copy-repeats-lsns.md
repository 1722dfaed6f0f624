# A copy of marked disks repeated LSNs

- **Found by** a review of the project's caveats: one LSN read 1001 and then 2.
- **Cause:** the mark held the random length of the gap.
- **Fix:** the mark holds the minimum, and each recovery adds a new random length. Two restores of one copy can still overlap by chance: they start from identical state, and only 2^53 LSNs exist. Only `--above` excludes that. A length from the clock was rejected, since a history that grows faster than its rate would always collide.
- **Test:** `tests/bugs/fixed/marked_copy_repeats_lsns.py`, and the test in `storage/manifest.rs` for the version.
- **Cost:** one more field in the mark, and version 4 of the manifest: 0.3.0 would ignore the field and always use the shortest gap.
