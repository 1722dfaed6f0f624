# The SSD tier forgot its spent write budget (partly open)

- **Promise:** `ssd_daily_writes` bounds the writes of any 24 hours.
- **Symptom:** After its file was resized, reused for another database, deleted or damaged in its first block, a tier started with a full burst, an eighth of the limit.
- **Cause:** The spent bytes are in the superblock and the journal. A superblock of another layout or database was ignored whole, and it was rewritten only when the journal's start moved.
- **Fixed in part:** The spent bytes are read from any intact superblock, which is rewritten at the next sync after each 256th of the burst.
- **Open** for a deleted or damaged superblock. Neither of these was built:
  - To start with an empty budget. A missing file is also every first start, which would then admit no page for 1.7 hours.
  - A second file. A cold start deletes the whole directory, which is the usual way to lose the first.
- **Tests:** `another_size_grants_no_new_budget` and `another_database_grants_no_new_budget`. `lost_superblock_grants_no_new_budget` is expected to fail.
