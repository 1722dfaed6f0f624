# A long discard blocked replay's worker

- **Found by:** A review of the steps whose work grows with the cache.
- **Symptom:** Not measured at full size. At 2.5 GiB, a discard of every resident page took 160 ms with no yield, which is about 3 s at 48 GB.
- **Cause:** `CacheWriter::apply` listed, sorted and removed the pages synchronously.
- **Fix:** Replay calls `apply_with_yields`. The pass, the sort (now a merge of runs), the removal and the freeing of the index all work in chunks.
- **Test:** `long_discards_remove_a_bounded_number_of_pages_between_two_yields` and `skip_completes_a_cancelled_discard` in `porthold-cache`.
- **Cost:** None measured. The discard's commit, and later ones, still become visible on that compute only once its pages are removed.
