# `CACHE.RESIZE` crashes a compute after memory was added to its machine

- **Found by** a developer, who traced [a seed's differing runs](../tests/simulation-trace-differs.md).
- **Symptom:** A replica that started with 64 MiB of memory aborted after its machine had grown and it was resized to 1 GiB. `strace` supplied the first size: no memory was really added.
- **Cause:** A cache reserves address space for the machine's memory when it opens. `resize` checked the new capacity against the current memory, and so accepted one past the reservation.
- **Fix:** A process reads the size for its reservations once. A capacity above it is refused, with a message that asks for a restart. The check against the current memory stays, for a machine that has shrunk.
- **Cost:** A second cache that an embedding process opens later has the first one's limit too.
- **Test:** `tests/bugs/fixed/resize_after_added_memory_crashes.py`.
