# A large compute exceeded the manual's memory rule

- **Found by:** A tester.
- **Symptom:** A 48 GB replica used up to 46,991 MiB, where the rule allows 46,160.
- **Cause:** The frames took all of `cache_size`. Their headers, buckets, hints, eviction entries and hot lists came on top.
- **Fix:** Each frame is charged 192 bytes for those, except for the first 1 MiB in all. The shared file's layout is unchanged: a restart from the previous release keeps the frames below the new limit, and frees the others.
- **Test:** `images_and_metadata_fit_in_the_capacity` and `restart_with_fewer_frames_keeps_those_that_fit` in `porthold-cache`. At full size, `tests/bugs/manual/large_cache_operations.py`.
- **Cost:** A cache holds up to 2.3% fewer pages. After a shrink, 100 bytes for each former frame stay allocated until a restart.
