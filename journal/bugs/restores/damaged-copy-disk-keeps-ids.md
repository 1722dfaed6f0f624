# A copy's damaged disk brings its commit ids into the original

- **Found by:** The tester of gaps, in a review of `99c7249`.
- **Symptom:** The original confirmed a payment that only the copy had, and ran a resend of its own again (B2, C9). The copy was marked with a short `--above`.
- **Cause:** A rebuilt disk has no mark, and the damage hides its gap. `copy_log` replaced the id files only if its source had a marked gap.
- **Fix:** The manifest names the last marked restore of its history, from the end of each recovery. A damaged disk keeps its id files only if that matches its source's.
- **Rejected, by reading:** Replacing the files of every damaged disk. An ordinary repair would need room for a second archive of ids.
- **Cost:** The manifest has version 5. A disk that is damaged before its first start with that version copies the id files that differ.
- **Tests:** `damaged_disk_of_a_marked_copy_gets_the_ids_of_the_original` and `tests/bugs/manual/damaged_copy_disk_keeps_ids.py`.
