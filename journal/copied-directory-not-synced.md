# A copied directory counted as durable

- **Found by** the check in `independent-check.md`, where a power loss emptied one.
- **Cause:** a node did not sync all the files that it found.
- **Fix:** a log or page node syncs each of its files and directories before it starts.
- **Test:** none yet: it needs an emulated power loss.
- **Cost:** one `fsync` for each file at start. Not measured.
