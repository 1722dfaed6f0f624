# Nothing bounds the log's gaps, or the epochs under a pin

- **Found by:** reading.
- **Symptom:** The checkpoint, and so each log node's manifest and memory, grows by up to about 80 bytes for each restore or import. It grows by 16 for each epoch
  that opens while a pin holds the horizon.
- **Open.** Both limits were judged by reading, and not built, since each would cost more than the bytes:
  - A forgotten gap makes its LSNs valid again. Merging old gaps instead gives `TOOOLD` to tokens and `page_lsn` values that were never lost.
  - Every readable LSN needs its epoch, to prove the history of a page image. A limit would have to break the pin or refuse a failover.
    Each id has at least 40 random bits, so no encoding of the list is bounded either.
- **Tests:** `checkpoint_is_bounded_despite_many_gaps` and `checkpoint_is_bounded_despite_a_pin`, which are expected to fail. `checkpoint_is_bounded_despite_many_epochs` is their control.
