# A copied directory counted as durable

- **Found by** the check in `independent-check.md`, where a power loss emptied one.
- **Cause:** a node did not sync all the files that it found.
- **Fix:** a log or page node syncs each of its files and directories before it starts.
- **Test:** `tests/bugs/fixed/copied_directory_not_synced.py` finds a sync of each path with `strace`. Release 0.3.0 fails it.
- **Cost:** one `fsync` for each file at start. Not measured.
