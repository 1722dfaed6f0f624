# A read that restarted did not check its token again

- **Found by:** a review, and then a script.
- **Symptom:** A `LATEST` read with a lost `SESSION` token was in flight during an import. It returned the backup's older balance instead of `TOOOLD`.
- **Cause:** The import's horizon passed the read's snapshot, so it took a new one, above the gap. Only the first had been checked. A read that was repeated for its connection's order did not check the token of `MIN` either.
- **Fix:** A read gets its buffers only from `accept_snapshot`, which checks both tokens.
- **Test:** `restarted_read_crosses_import_gap`.
- **Cost:** Two more relaxed loads in a `MIN` read.
