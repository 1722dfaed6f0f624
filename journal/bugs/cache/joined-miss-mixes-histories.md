# One read returned pages of two histories

- **Found by:** a review, and then the tester of recorded histories, with an engine on `Cache` alone. A node stops after a restore, so it was not affected.
- **Symptom:** A batch hit one page and joined another read's fetch of a second. After `set_lineage` and `skip_to`, it returned 70 of the old history and 90 of the new.
- **Cause:** The skip failed the fetch's waiters, but a joined miss retries such an error, and the retry fetched the old LSN from the new history. By reading, a hit
  could do the same if its thread stalled between its check of the horizon and its copy.
- **Fix:** Every miss starts under the lock, and fails there if its LSN is of a replaced history. Hits and guards check the horizon after they have the frame.
  `skip_to` also asserts its argument before it changes anything.
- **Test:** `miss_that_joined_a_fetch_of_a_lost_history_is_not_retried`, and `stalled_hit_tests.rs`, which replaces the history at each atomic operation of a hit.
- **Cost:** One more check of the horizon for each batch.
