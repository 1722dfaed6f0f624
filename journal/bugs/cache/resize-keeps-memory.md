# `CACHE.RESIZE` kept the memory that was committed ahead

**Found by** the cache's tester. After a resize from 1 GiB to 32 MiB, 943 MiB stayed resident.

**Cause.** The sweep ended at the last frame that had been used. Nor did a size of at most 32 MiB lower the target of the threads that commit memory.

**Fix.** A resize lowers that target and their progress, and frees the unused frames above the limit.

**Test.** `tests/bugs/fixed/resize_keeps_memory.py`: 63 MiB.

**Cost.** None.
