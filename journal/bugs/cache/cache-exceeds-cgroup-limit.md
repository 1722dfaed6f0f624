# A cache could exceed its container's memory

- **Found by** a review of the project's caveats.
- **Cause:** sizes were checked only against the machine's memory.
- **Fix:** `cache_size`, `log_memory` and `CACHE.RESIZE` are also checked against the lowest limit of the process's cgroup and its ancestors, in version 1 or 2. As for the machine, each size is checked alone.
- **Test:** `tests/bugs/fixed/cache_exceeds_cgroup_limit.py`.
- **Cost:** none.
