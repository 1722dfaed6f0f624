# `mlockall` in a reader filled `/dev/shm`, and `RLIMIT_DATA` refused one

- **Found by:** a tester of the clients.
- **Symptom:** With a cache of 16 MiB, a reader had 1,590 MiB resident and `/dev/shm` was full. Under a data limit of half the machine's memory, no reader attached.
- **Cause:** A reader mapped the whole sparse files, which are sized for the machine's memory, over a writable reservation of the same size.
- **Fix:** It maps only the frames, buckets and undo bytes of the present capacity, over an inaccessible reservation. A lookup past those misses, by the bounds checks that the read path already had. After a resize, its next request maps the cache again. The same reader has 16 MiB resident.
- **Test:** `locked_reader_fills_shared_memory`, `data_limit_refuses_reader` and `a_reader_misses_past_its_mapping_until_it_maps_a_grown_cache_again`.
- **Cost:** One more handshake for each reader and resize. A reader that always has a commit in flight does not reconnect, and so misses more after a growth.
