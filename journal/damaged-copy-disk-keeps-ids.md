# A copy's damaged disk brings its commit ids into the original

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** The original confirmed a payment that only the copy had, and ran a resend of its own again (B2, C9). The copy was marked with a short `--above`.
- **Cause:** A rebuilt disk has no mark, and the damage hides its gap. `copy_log` replaces the id files only if its source has a marked gap.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/damaged_copy_disk_keeps_ids.py`.
