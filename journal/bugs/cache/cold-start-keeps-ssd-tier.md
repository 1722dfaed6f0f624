# `--cold` kept an SSD tier that was in `ssd_cache_directory`

- **Found by:** A tester.
- **Symptom:** A compute that was started with `--cold` served the pages of its earlier tier. They were right, but the start was not cold.
- **Cause:** A cold start emptied only the node's own directory.
- **Fix:** It also deletes the tier's file, unless another process has locked that. The file of the spent write budget stays.
- **Test:** `tests/bugs/fixed/cold_start_keeps_ssd_tier.py`.
- **Cost:** None.
