# The tester of index files, flow control and stored reads

The subjects were the log's index files and entry table (`bcf4f0ba`, `f6e46abf`), its flow control (`914a872e`, `21718c11`, `1feac0c8`), the page service's
read path (`6a3aa856` to `34b422f2`), and the import's wait (`40bbfaa3`). Found and fixed: [two wrong answers after an import](../bugs/backups/replica-answers-from-before-import.md#two-more-forms).
The changed tests have [their own review](../design/changed-tests.md).

## What held, on real processes

The machine's load average was 80 to 190. No setting bounds the index, so the build had other defaults in `LogOptions`: runs of 256 KiB, 1 MB of index memory, and segments of 4 MiB.
One writer committed small writes, whole pages and discards to 30,000 pages. Two replicas with caches of 16 MiB read pages and fragments at `LATEST`, `MIN`, and old and pinned LSNs.
Every slice and its `page_lsn` were compared with a model, and each run ended by reading every page through a cold replica. A model that ignored discards gave 3,225 mismatches in 5 s.

| Subject | Faults, one every 2.5 s | Runs | Commits | Slices | Result |
|---|---|---|---|---|---|
| Index files, with ingest stopped for 30 s at a time and truncation between | `SIGKILL` of the leader and followers, pauses, cold computes, 41 index files cut or overwritten through `/proc`, also on all nodes at once, a low and a full disk, and a restore | 5 | 55,023 | 3.1 million | No wrong or stale answer, and no crash |
| Stored pages on ext4 and tmpfs, with io_uring and under a seccomp filter, and from data that 0.4.0 wrote | Killed and emptied copies, 29 runs cut or overwritten, and in three runs eviction from the page cache every 0.2 s | 7 | 47,111 | 3.9 million | The same |
| `bench chaos --seed 71` at 5,000 commits a second, with 2 MB of index memory | 54 actions | 1 | 457,882 | | No promise broken. The generator was short of CPU, and few misses read the log |

An index file has no name, so none can be deleted or come from another run or history. A log node whose disk fills at once fails until it is restarted, as the manual says.

**Flow control.** Each node had its own network namespace, and one client committed 0.9 MB/s. `log_max_bytes_per_second` stayed 0, and commits kept their rate, with a replica that was
capped at 3 Mbit/s, frozen or dead, with a capped page node, with three capped replicas, with those and a dead follower, and with one or two and a capped follower.

**Staleness.** With `max_staleness=2s`, the oldest `MIN` answer lacked a commit of 1,938 ms earlier, under link caps of 1 to 6 Mbit/s, stopped replay and isolation.

## Not covered

- The default index bound, gigabytes of lag, and more than one shard outside `bench chaos`.
- A limit that is in force. The two `capped_` scripts test that.
- I/O errors from the device, and a file system without `O_DIRECT`.

## Leads

- A dead follower counts as a queue for as long as it is down, in `LinkDelay::has_queue`. The leader's limit then depends on the delay to one follower alone. It also needs two starving subscribers, and did not start here.
- A `MIN` read that restarts because the horizon has passed it takes its new snapshot with the token 0. That could cross an import's gap only for a read that began before `import` returned.
