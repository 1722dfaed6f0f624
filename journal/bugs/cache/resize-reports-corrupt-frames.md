# A resize made undamaged frames count as corrupt

- **Found by:** A tester of the storage changes.
- **Symptom:** `CACHE.RESIZE` down and up, on a restarted compute that waited for the log, raised `cache_corrupt_frames_total` by 1,468. No page was wrong.
- **Cause:** The shrink released the images of inherited frames that were not linked yet, and the compute linked them after the growth.
- **Fix:** A shrink also lowers the count of inherited frames.
- **Not covered:** By reading, the marker in the file keeps the old count until the compute saves one, so a kill before then can cause the same report.
- **Test:** `tests/bugs/fixed/resize_reports_corrupt_frames.py`.
- **Cost:** None.
