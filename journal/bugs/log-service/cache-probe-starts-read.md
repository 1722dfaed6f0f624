# A log node's probe of the page cache started disk reads

- **Found by:** reading, after the same probe had let queries starve commits on a page node's saturated disk.
- **Cause:** A read with `RWF_NOWAIT` starts the I/O for which it refuses to wait, so a query's read reached the disk ahead of the priority queue.
- **Fix:** Segments and index files use `CacheProbe`, which asks `mincore` first. The bare read is no longer exported.
- **Cost:** One more system call for each read of a segment or an index file. Neither that nor the gain on a saturated log disk was measured.
- **Test:** `a_probe_of_an_uncached_segment_starts_no_read`.
