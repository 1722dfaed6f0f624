# One queue of commits

## Problem

A commit could wait in the inbox (65,536 requests), behind a hold of the write lock (65,536 commits of any size), or in the log's queue (64 MiB). Five bugs came from that:
[unbounded memory](../bugs/compute/abandoned-commits-accumulate-under-lock.md), [the wrong error](../bugs/compute/idle-lock-holder-blames-log.md),
[a starved lock](../bugs/compute/bulk-load-starves-write-lock.md), [a refused bulk load](../bugs/compute/parallel-bulk-load-is-refused.md) and
[refused payments](../bugs/backups/payment-refused-after-import.md).

## Decisions

Every commit that cannot be sequenced stays in the inbox, which has one bound of 256 MiB. `scheduling.rs` has the rules.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who removes a commit at its deadline | Its caller, under the inbox's lock. That frees the memory at once, and proves that it never runs | A timer in the driver: the caller's own timer can win, and must then say `UNKNOWN` |
| Commits and the lock | While the lock is held or awaited, commits run only as a hold ends | Holding them only while over 4 MiB are in flight: one that arrives between an offer and its grant cancels the offer |
| A waiter that has left silently | The driver ends its offer after 50 ms, if commits wait | |
| The log's queue | Commits with over 1 s left keep it at 250 ms. Others overtake them, except within a `CommitOrder` | One order by deadline with one window: it would change the main job's path |
| The window | The bytes of the last acknowledgement, scaled by (unloaded latency + 250 ms) / its latency | The lowest latency ever seen: after the disk has slowed for good, the window shrinks to one commit |
| Starvation of long timeouts | They earn a quarter of the acknowledged bytes as credit | |

The unloaded latency is that of the last small batch with under 16 KiB before it. A window that has shrunk to its minimum so measures it again.
A large record that is alone counts only if it has twice exceeded the window. Counting each one added its transfer to the window: beside commits of 1 MiB at 10 MB/s, 0 to 45 of 46 or fewer payments were refused in six runs.

## What failed

The first version sequenced a waiting commit up to its deadline. With 1,000 commits/s of each kind on a log that takes 500, only 5% of those with a 4 s timeout succeeded,
against a share of 12.5%, because the rest of the share went to commits that then timed out. One that cannot finish is now refused as it leaves the queue, and the test requires 10%.

## Costs and limits

- After an idle period, a burst of over 16 KiB with long timeouts takes one more round trip to the log. On a distant log the window needs several.
- `Compute::submit` and chains are sequenced on the caller's thread, and cannot wait in the inbox. A chain waits for one acknowledgement when it is beyond the window.
  `submit` never waits, and keeps the old bound of up to 5 s, so an embedded import through it can still have the first payments refused. Both now also get `Overloaded` while the lock is only awaited.
