# `wipe-disk` trusted a peer with unnoticed damage

- **Found by** a review of the project's caveats: after one flipped bit in a running peer, the only intact copy was deleted.
- **Cause:** a log node reads most of its files only at start, and a page node once a day.
- **Fix:** without `--force`, each peer first reads its files from the device: the manifest, id files and segments, or the runs.
- **Test:** `tests/bugs/fixed/wipe_disk_misses_damage.py`.
- **Cost:** the wipe waits for one unthrottled read of each peer's data.
