# Every SSD tier read each large commit from the log

- **Found by:** A tester.
- **Symptom:** With 12 replicas and commits of 17 MiB, the log sent 19.4 copies of each commit, against 7.0 without the overflow.
- **Cause:** A commit of over 16 MiB overflowed each tier's queue, which was then refilled from the log.
- **Fix:** A serving tier's full queue frees its records and keeps their page numbers, and the tier drops those pages. A first version kept 40 bytes for each change until the commit's publication, so 450,000 changes still overflowed it. A number now takes 8 bytes, and the tier drops the pages while the commit is being applied. It rejects images from before that commit.
- **Test:** `commit_larger_than_the_queue_removes_only_its_pages_and_reads_no_log` and `commit_of_any_number_of_changes_reads_no_log_and_admits_no_older_image` in `porthold-ssd`, and `tests/bugs/manual/large_commit_makes_every_ssd_tier_read_the_log.py`.
- **Cost:** Those pages are fetched again at their next read.
