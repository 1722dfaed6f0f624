# A disk that a pin has filled with small writes stays full

The storage fixes' tester found it in [the fix](unpin-leaves-full-disk-failed.md) `09ad6db`. A pin fills a disk with 8-byte writes. After `UNPIN`, every
collection fails with `ENOSPC`, and the node stays `failed`: with 13.9 MB free for 12.4 MB of data, and with 3.5 MB for 3.1 MB.

**Cause.** `merge_runs` sizes the output's Bloom filter by the sum of the inputs' page counts. At 2 bytes for an entry of 31, that is up to
6.5% of the runs. The reserve allows 0.8% of the runs and a sixteenth of the data. A large flush hides the difference, since twice its size stays free.

**Fix.** The reserve counts that filter, and the inputs' discards, which the output's index can also keep.

**Cost.** A node stops earlier by their size.

**Test.** `the_reserve_holds_the_filter_of_a_collection_of_small_changes`, and `tests/bugs/manual/filter_exceeds_collection_reserve.py`.
