# Large reads evict read-only clients

- **Found by:** the tester of the ports' limits. It came with [the charge for spare capacity](read-only-clients-exceed-primary-memory.md).
- **Symptom:** Of 20 read-only clients that each read a reply of 9 MB at 10 MB/s, some were reset in mid-reply.
- **Cause:** Admission counts a reply's length. Its buffer had up to four times that capacity, and the difference was charged afterwards to a share that evicts.
- **Fix:** A queue of replies over 128 KiB has at most a quarter of spare capacity, and moves to a smaller block once half of it is sent. The spare capacity is still charged.
- **Test:** `tests/bugs/fixed/large_reads_evict_read_only_clients.py`, and Rust `large_output_keeps_its_order_with_little_spare_capacity`.
- **Cost:** One allocation each time such a queue halves, and four instead of one each time it doubles. It was not measured. The spare capacity of buffered requests is unchanged.
