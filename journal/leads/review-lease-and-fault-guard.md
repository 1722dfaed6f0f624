# Review of the node lease, the `SIGBUS` handler and other late changes

A model that wrote none of the code read it at `a0711e66`. Nothing was built or run.

## An inherited frame's sequence number equals that of a zeroed header

The `SIGBUS` handler relies on a zeroed header failing the sequence check. But `FrameWriter::adopt` sets `sequence` to 0, and a frame
inherited in a warm restart keeps that value until its page changes: verification and revalidation use `update_state`, which leaves it alone.

1. A thread in `copy_newest` loads `sequence` (0), copies the image, and loads a current `state` and `page`.
2. Another thread, whose reader is a clone of the same mapping, faults. The handler replaces the headers with zeros.
3. The first thread loads `page_lsn` (now 0) and `sequence` (0 again), and accepts the copy.

The read reports a wrong `page_lsn`. If the page is newer than the snapshot it returns the newer bytes, and a write that overlapped the copy goes undetected.
It needs a warm restart, a full `/dev/shm` or a truncated file, two threads, and a preemption within a few instructions. It was not reproduced.

**Fixed:** `adopt` sets `sequence` to 2, so that no header in use has 0. A test checks that value, and none runs the race.

## Smaller leads

- `remove_temporary_files` deleted an operator's `.tmp-token`. It now requires the alphanumeric suffix that `tempfile` generates.
- A later `SIGBUS` handler that chains by restoring this one and calling `raise` loses the fault's address, so the process ends as it would without the guard.
- The lease and the freshness compare `CLOCK_BOOTTIME` across processes. That assumes that the node and its readers have the same time namespace offset.

## Read with no finding

| Change | What was checked |
|---|---|
| `try_read_scanned` (`8d7d6ded`) | Only `UNREAD` is masked. Poisoned, unverified, changed and stale frames still miss, and replay updates unread frames |
| The hand-over (`163dea4f`, `fb5c8168`) | A deferred flush runs after each request and on drop. Replies share one buffer, so they stay in order |
| The node lease (`dcd6ccb0`) | It starts when the request is sent and counts a suspend. The role is cleared before the writer closes. A lost connection counts as open for 1 s. Promotions, and retries of interrupted ones, wait |
| Fork (`51580ee3`) | A second concurrent registration has no effect |
| The handler, in one thread | A zeroed `state` is never current, and a signal from outside the guarded regions goes to the previous handler |
| The SSD tier (`7e630085`, `71cc67b1`) | They change when a segment spills and what the budget allows, not which bytes a read returns |
| `66fbf946`, `c7066c49`, `047d4554` | The settle delay blocks no client. Every failure of a node in `finalize` warns. The extent total affects only prefetches |
