# A page node exceeded its memory rule while it caught up

- **Found by:** A tester of the recent speed work.
- **Symptom:** With 640 MB of lag in writes of 2 bytes, the peak was 505 to 548 MB. The rule allows 476 MB.
- **Cause:** A merge encoded its output's whole index into one growing buffer, beside that index and those of its inputs.
- **Fix:** The index is written in parts of 16 KiB. The peak was then 462, 428 and 442 MB, against 505 and 542 MB in alternating runs without it.
  A start and a scrub still read one run's encoded index whole.
- **Test:** `a_large_index_is_written_in_small_parts` in `porthold-pageserver`, and `tests/bugs/manual/catch_up_exceeds_page_memory.py`, whose result depends on the allocator's timing.
- **Cost:** None measured.
