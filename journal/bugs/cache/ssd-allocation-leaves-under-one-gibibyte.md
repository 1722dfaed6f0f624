# A small SSD tier took the free space of a log node

- **Found by:** A tester.
- **Symptom:** A tier of 600 MiB was allocated with 1,400 MiB free, and every commit got `OVERLOADED`.
- **Cause:** A tier of under 1 GiB left only its own size free.
- **Fix:** Every tier leaves 1 GiB, and checks that again after `fallocate`. The old rule remains for a file system of up to 1 GiB, on which no log node could accept commits.
- **Test:** `tests/bugs/fixed/ssd_allocation_leaves_under_one_gibibyte.py`.
- **Cost:** A small tier stores nothing on a larger file system that has under 1 GiB to spare.
