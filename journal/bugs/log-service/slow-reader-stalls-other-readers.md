# Embedded replicas on a slow link stop those on fast links

- **Found by:** the tester of the ports' memory budgets and of the rotation.
- **Symptom:** After two large commits, replicas on fast links failed their queries, and an embedded primary could not start. The memory budgets introduced it.
- **Cause:** A subscription kept its turn for large replies until its client had received the whole entry. The others of that token got only heartbeats.
- **Fix:** A subscription with a limited account reads an entry of over 64 KiB in parts while it sends it, and takes no turn. A promotion's `READ_COMMIT_IDS` has no limit, like a primary's other calls. A read-only call queues one fragment and one chunk. See [port-memory.md](../../design/port-memory.md).
- **Test:** `tests/bugs/fixed/slow_reader_stalls_other_readers.py` and `slow_readers_block_embedded_primary.py`. Rust `corrupt_byte_anywhere_in_the_frame_fails_the_read`.
- **Cost:** Each such subscriber reads the segment and computes its checksum itself. Nodes are unaffected.
