# Rejoining while another log node is down

## The problem

A restarted node waited for both others, because its disk might be an old copy. So with one node dead, a crash, an upgrade or a changed
setting on another stopped all commits until the dead one was replaced.

Two nodes cannot settle this between them. If A was cut off while B and C committed, and B returns with an old disk, then A and B see exactly
what they would see had nothing happened. The evidence must come from somewhere that was not rolled back with the disk.

## Options

| Evidence | Verdict |
|---|---|
| A clean-shutdown flag, inode numbers or change times | They are on the disk, so a block-level copy restores them |
| What page nodes and computes have seen | It misses a commit whose observers are down, which is within the failure budget |
| The term and synced position in shared memory | Catches a copied-back directory, but can itself be old. See below |
| That, and the offset between the wall clock and the boot clock | Catches a reverted machine only once its clock is corrected, and never a move |
| That, and a start id that the other nodes remember | **Chosen** |

Shared memory alone fails in an ordinary operation. Stop a node, copy its directory to a new machine, and run it there. The old machine keeps a
directory and a record that match, and if it is started by mistake it trusts them. A memory snapshot of a machine with a stopped node does the same.

So each process announces a random id before it writes. A start without a record needs both other nodes, so both learn that id, and
neither confirms a record that lacks it. A record lists its last 32 starts, since a node that was cut off knows an earlier one. The manifest has the id too,
so that two copies of one cluster that share a path and `/dev/shm` cannot match each other's records.

The vote is not in the record: recovery withholds the vote in its term in any case. The file position is compared, and not the last term and index,
which a new leader can lower. The cost is one 548-byte `pwrite` to tmpfs for each group commit, which was not measured by itself.

| Case | Result |
|---|---|
| Reboot, or a container's private `/dev/shm` | No record, so the earlier rule. The boot id covers a `/dev/shm` that is really on a disk |
| A full or missing `/dev/shm`, or another user's file or link at the path | A warning, and no record |
| `mark-restored` | A pending mark needs all three nodes, or the gap would list only two marks |
| A crash during a full recovery | The new record matches no disk until the manifest has its id, which is recovery's last write |
| Leaks | One page for each node and directory. `down` and `wipe-disk` remove it |

**What remains.** A machine that is reverted to a memory snapshot of a *running* node has a matching record and the latest id. That process never ran the
recovery rule before either. Two things narrow it: a restart is refused if either node has heard of a commit that both lack, and a node that
a leader shows to have forgotten an entry empties its record.

At 2,000 commits/s on a busy machine, restarting one live node, then the other, then both paused commits for 0.49, 0.25 and 0.59 s with the third node killed.
With it paused they took 1.3, 1.4 and 2.4 s, since each attempt first waits 1 s for its answer. One run each.

## Wrong turns

- The first version copied the other node's log if that was more up to date, as a full recovery does. That is unsafe when the missing node is a live leader.
  It may have given this node entries of term 2 that replace a suffix of term 3, which the other node still has. The copy would bring that suffix back below the
  leader's match index, and a heartbeat would commit it. This was found by reasoning. The node now keeps its log, as in plain Raft, which
  `a_node_that_rejoins_by_its_record_copies_nothing_from_a_longer_log` tests.
- A full recovery added its start id to any record that matched the disk, even an old one. If it was then interrupted, the other nodes confirmed
  that record, and the log [lost commits](rejoin-review.md). A record that no node confirms is now replaced.
- It also skipped the wait for the page nodes. `commits_without_page_nodes_only_after_skip_page_nodes` failed: after a kill of all three, the first two to start
  rejoined before the third answered. That was safe, but the outcome depended on timing. Two restarted nodes now wait as three do.

## A node that is short of disk

Any reachable node with under 1 GiB free refused all commits, so stopping that node made the cluster more available. Now commits are refused only if a
disk is low and the reachable nodes with room are no majority.

Letting the low node run until `ENOSPC` would fill a disk that it may share, and needs a restart. Stopping it at once fails when all three are low, the usual
case during a page node's outage: no election or epoch could commit, and reads would stop too. So it takes five more segments, and then acts as if it were down. The
allowance starts again with each process, so about four restarts use up the reserve.

On real processes, with one follower on a tmpfs of 1,100 MiB, 700 MiB of filler committed in 16 s. That node stopped at 353 MiB, and had grown to 841 MiB
8 s after the tmpfs was enlarged, with no restart.

## Tests

The simulation has no Raft, so it reaches neither change. Two `chaos` runs of 200 s had 48 recoveries, 6 of them by the record, and no violation.

| Deliberate break | Caught by |
|---|---|
| Never use the record | `commits_continue_through_any_restarts_while_one_node_is_down` and one more |
| Ignore the position; do not update it after a sync | `a_directory_that_is_copied_back_waits_for_every_node` |
| Skip the other node's confirmation | `an_old_disk_with_its_old_record_waits_for_every_node` |
| Ignore the manifest's start id | `an_old_disk_stays_untrusted_after_a_recovery_that_was_interrupted` |
| Ignore observations | `an_old_record_of_the_last_process_waits_if_the_other_node_heard_of_a_later_commit` |
| Ignore pending marks | `marked_disks_wait_for_the_third_mark` |
| Ignore the term | Nothing, so a unit test was added |
| Any low disk refuses commits; none does | `asks_the_writer_to_stop_unless_a_majority_is_reachable_and_has_disk_space` and one more each |
| A full node keeps taking entries | `a_node_that_is_short_of_disk_stops_growing_while_the_others_commit` |
