# A hot list that was too long for a shrunken cache was logged as corrupt

- **Found by:** A tester.
- **Symptom:** After `CACHE.RESIZE`, a replica warned of corrupt data in a peer's hot list.
- **Cause:** A list that is too long is replaced by no bytes, so that it is acknowledged. The receiver then decoded those.
- **Fix:** A list with no bytes has no pages.
- **Test:** `list_that_was_too_long_is_valid_and_has_no_pages` in `porthold-compute-node`.
- **Cost:** None.
