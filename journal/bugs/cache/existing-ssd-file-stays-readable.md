# The SSD tier writes pages into a file that other users can read

- **Found by:** the tester of the tiers.
- **Symptom:** A file that the operator has created with mode 0644 keeps that mode, and gets unencrypted pages.
- **Cause:** The mode 0600 applied only when the tier created the file.
- **Fix:** The tier replaces a file that others can open, since a new mode would not close their descriptors. It refuses another user's file. A node made the same mistake with the log segments of a copied directory, and now closes its `data` directory to other users.
- **Test:** `tests/bugs/fixed/existing_ssd_file_stays_readable.py` and `copied_log_segment_stays_readable.py`.
- **Cost:** The tier starts empty once, and reserves its space again.
