# The SSD tier forgot its spent write budget

- **Promise:** `ssd_daily_writes` bounds the writes of any 24 hours.
- **Symptom:** After its file was resized, reused for another database, deleted or damaged in its first block, a tier started with a full burst, an eighth of the limit.
- **Cause:** The spent bytes are in the superblock and the journal. A superblock of another layout or database was ignored whole, and it was rewritten only when the journal's start moved.
- **Fix:** The spent bytes are read from any intact superblock, which is rewritten at the next sync after each 256th of the burst.
  A copy of the superblock is kept in `NAME.ssd.budget`, which a cold start leaves. To start with an empty budget instead would make every new tier admit no page for 1.7 hours.
  A directory that has lost both files cannot be told from a new drive, and gets a new budget.
- **Cost:** 4 KiB more for each write of the superblock.
- **Tests:** `another_size_grants_no_new_budget`, `another_database_grants_no_new_budget`, `lost_superblock_grants_no_new_budget` and `deleted_file_grants_no_new_budget`.
