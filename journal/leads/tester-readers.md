# The tester of attached readers

Tested `porthold-local`, `libporthold`, `AttachedCache` and the node's `local_readers`, from 87573531 to b737f7a3, on a busy 32-core machine.
`tests/bugs/manual/attached_reader_history.py` is the checker: 21 C processes on three computes, with a 16 MiB cache, 3 s of retention and a `max_staleness` of 2 s.

## What was promised

1. A read at L has exactly the changes up to L, and the right `page_lsn`, from a hit or a miss (P1, P5, invariant 2).
2. No snapshot is below the session's token, nor below an earlier one of the same compute (P3, invariant 9). `LATEST` has every acknowledged commit.
3. `MIN` ends within `max_staleness` of the node's last contact with the log.
4. A commit takes effect once. After any error but `UNKNOWN` and `EXPIRED`, no attempt has committed (P2, invariant 13).
5. A pin keeps its LSN readable on every node. Below the horizon a read fails (invariant 10).
6. No reader continues into another history (invariants 12, 15 and 17).
7. A reader writes no page and harms no other (invariant 18), gets only what its token allows, and survives `fork`. No signal or panic crosses the library.

## What was broken

| Promise | Bug | State |
|---|---|---|
| 2 | With `warm_restart = false`, the reader of a killed node served `MIN` at its old LSN after the next process had shown a newer one: 82 times in 45 s. The frames' owner id was 0, and so never changed | Fixed by 0a488a20, in which the kernel marks the node's death. The same faults then gave none |
| 4 | With two unfinished requests of one commit, finishing the first replaced the record of open attempts with its own. It returned `READONLY` although the second had committed | Fixed by 838de88e |
| | At LSN 0, as after `up --no-primary`, every request failed: the position had no epoch | Fixed by 838de88e |
| | A deleted cache stayed allocated while an idle reader mapped it, such as the parent of a forking engine | Fixed by 1a28f29f, which punches a hole first |
| 7 | `SIGBUS` in a copy from a freed frame, if `/dev/shm` is full | [Fixed](../bugs/cache/stopped-reader-gets-sigbus.md) by a handler |
| 7 | A reader can lock the cache's file | Fixed by a lock file: `reader_locks_cache_file` |

**`SIGBUS`.** A read fault on a hole of tmpfs allocates a page, so the fault fails when there is no space. A grace period before the hole is punched protects only
running readers, and the library promises to install no handler. What could work is a hazard pointer: a reader stores its frame in a slot of its own, and the node leaves that
frame allocated. That adds a store to each hit, needs a slot for each forked child, and must outlive the node. It was not built.

**The lock.** Any descriptor of a file can take `flock` or a read lock on it. So ownership is now the lock on an empty second file, which readers never get and `down` removes.
A write lock of `fcntl` would not do, since a reader's read lock blocks it. An abstract socket excludes only within one network namespace.

Release 0.4.0 locks only the cache's file, so the node still tries that lock too. If it is held, the file has the current format and the lock file existed, the holder is a reader and is ignored.
Otherwise the holder may write, so the node unlinks the file and creates another. That loses no page of 0.4.0, whose format would be emptied anyway.
Two cases remain that only the lock on a node's data directory excludes: 0.4.0 between taking its lock and replacing a current header, and 0.4.0 starting after a reader has released a lock that the running node ignored.
`down` frees the memory only with both locks, so a reader that holds one keeps the deleted file allocated until it exits.

## What held

| Faults | Seconds | Fault count | Commits | Pages read | Violations |
|---|---|---|---|---|---|
| All kinds but `skip`, before 0a488a20 | 45 | Not counted | 33,183 | 1.4 million | 0 |
| Restarts, resizes and clears, with `warm_restart = false` | 40 | 63 | 84,799 | 2.1 million | 0 |
| Warm and cold restarts, resizes, clears and lag | 40 | 26 | 83,671 | 2.2 million | 0 |
| Resizes and restarts, with a `/dev/shm` of 90 MB | 35 | 61 | 39,798 | 1.5 million | 0 |
| Lag, pauses, isolation and resizes, with 3 s of log | 50 | 33 | 90,768 | 2.6 million | 0 |
| Promotions, kills, pauses and isolation, and restarts of log nodes | 60 | 46 | 56,298 | 2.2 million | 0 |
| Isolation until replay skips, which it did each time | 68 | 6 | 70,185 | 2.7 million | 0 |
| All kinds, the script's default | 45 | Not counted | 58,545 | 2.1 million | 0 |

- The manual's first read works as written.
- After an import under live readers, an old snapshot is `TOOOLD` and the pages are the backup's, also for a reader that was idle through a restart.
- With the log restored under a running replica, with and without a new incarnation, a reader got only errors from 1 s after the start. They are `UNAVAILABLE`
  while that replica runs. With a new incarnation they become `DIVERGED` after its restart.
- Forwarding works with TLS, and follows a primary that was added after the reader attached. A read-only token can neither commit nor pin, on a replica or the primary.
- Another user changes only the hints with `mprotect`, `MADV_REMOVE`, `/proc/self/mem` or `/proc/self/map_files`.
- The largest LSNs, pages, tokens, TTLs and timeouts, and a timeout of 0, give typed errors or the right result.
- On one Zipf trace of 200,000 reads with a 32 MiB cache, the client port had 72,668 misses and a reader 72,732. Random bytes in all hints raised that to
  75,480 if written once, and to 89,571 if written every 2,000 reads. Each is one run.
- 24 stopped readers with 32 MiB of replies each filled the port's shared buffers. Others' reads of 256 missing pages got `OVERLOADED` for about 30 s, while reads of 16 pages and commits succeeded.

## Leads

- The checker did not detect a build without the check of the owner after a copy, in 98 restarts. That takes a new owner with the same page and sequence number in the frame, which only loom shows.
- The checker does not test that a read below the horizon fails, and kills no reader. `a_cached_page_below_the_horizon_is_too_old` and `chaos-shared-memory` do.
- A reader's position does not cover the LSN of a forwarded commit that its replica has not replayed. It matters only if every disk is rolled back without a new incarnation.
- Not run: readers in another container or time namespace, `vm.overcommit_memory = 2`, and a restore under write load.
