# A restored copy has its own identity

## Problem

A copy of the disks has its original's database id, Raft ids and epochs. Up to 0.4.0, nodes and clients told the two apart by comparing
addresses and restore marks. Each fix left a narrower case, and the rules also refused callers that were right. At 0.4.0 these scripts failed:

| Kind | Scripts |
|---|---|
| A copy commits to its original, or answers for it | `proxied_copy_commits_to_original`, `two_address_copy_commits_to_original`, `marked_copy_at_two_addresses` |
| LSNs repeat | `repeated_restore_reuses_lsns` |
| One foreign disk stops a cluster | `marked_copy_disk_stops_original`, `copy_disk_stops_rebooted_original`, `damaged_restore_disk_stops_start` |
| A correct caller is refused | `partly_proxied_node_is_refused`, `partly_proxied_sqlite_is_refused`, `old_file_misses_moved_cluster` |

The first and the last row ask for opposite things of one address rule. A cold process has only its cluster file, so the file must say which copy it means.

## Decision

`porthold new-incarnation` writes an incarnation to the cluster file: 16 bits that count restores, and 48 random ones. `mark-restored` writes it to
each manifest. Every call presents the file's value. The log's `READ_IDENTITY` call, the manifest's list of addresses, the client's search for a
confirmed restore and the embedded library's comparisons of addresses are gone.

| Part | Fixes by itself |
|---|---|
| The check in every call | The first row, and the two scripts about proxies |
| `restore_lsns` in the cluster file | The second row |
| A disk of another incarnation counts as lost, and is not read | The third row |
| SQLite compares leaders instead of addresses | `old_file_misses_moved_cluster`, while `unmarked_copy_shares_compute` still passes |

A prototype passed nine of the ten scripts, in a patch of +115 and -969 lines that also had the SQLite fixes. Its first version made three mistakes.

1. `mark-restored` created the incarnation. It runs on each machine separately, so each disk got another. Hence the separate command.
2. Incarnations were only equal or unequal. Two old directories then ignored the third node and resumed the lost history
   (`old_directories_resume_lost_history`). Hence the order.
3. SQLite shared a compute whenever the ids were equal, so a `DELETE` through an unmarked copy's file emptied the original's table.

## Choices

**A later peer stops a recovering node only if no peer of its own incarnation is running.** An unconditional refusal would let a copy that reuses
one address keep the original from restarting a node (`marked_copy_at_the_address_of_a_stopped_node_counts_as_down`). No node runs through a restore,
so a running peer shows that the later node is of a copy. Equal counts have no order, and such a peer only counts as down.

**A foreign disk is renamed, and only while both peers are running with the file's incarnation.** The prototype renamed it at start, so a stale file
removed a good disk. Peers that merely answer are not enough either: during a restore they have their marks first, and the third disk may be the longest.
The node never loads the disk, so its term, observation and epochs reach no peer or client.

**`--above` moved to `new-incarnation`, which reads and marks one disk.** The file has to bound the LSNs of the last restore, and `mark-restored` may not write it.
A bound that is relative to the copy's end would need no disk, but fails if two copies end on different sides of an import's gap.

**The incarnation is in each call's first message, not in every fragment.** A recovering node can then still read the observation of a refused compute,
which raises the end of a gap that `--above` made too short.

**No page or compute directory is refused for its incarnation.** They rightly survive a restore, and their epoch ids already prove each position (invariant 12).
They record one only [for the log](#page-and-compute-directories).

**SQLite asks which process leads each log.** A status carries a random id of the leader's process and term. Equal ids are one log, through any alias.
The prototype refused a second open at other addresses, which an alias needs. Comparing the addresses that nodes advertise mistakes an unmarked copy
behind forwarded ports for its original: in 0.4.0, a `DELETE` on that copy emptied the original (`forwarded_copy_commits_to_original`).

**Marks are still compared between log nodes.** Every restore by an earlier release is incarnation 0, and marked disks can be copied again.

## Two holes that an independent test found

**A second restore could skip `new-incarnation`.** `mark-restored` accepted any disk of an earlier incarnation, so the second restore took the first one's
identity and LSNs. After `--above`, `MIN` with a lost token read 0 instead of `TOOOLD` in every run (`restore_skips_new_incarnation`).

| Option | Result |
|---|---|
| Refuse a disk that has served under the file's incarnation | Already so. The disks of the second restore are from before the first |
| `mark-restored` records each use in the cluster file | Each machine has its own file, and the next distribution erases the record |
| Recovery requires one mark that `new-incarnation` wrote | Sound, but the error comes only after every node has started |
| **`new-incarnation` marks its disk, and the file names that node** | Chosen. `mark-restored` refuses any other disk of that node, and a restore needs all three marks |

**A copy that 0.4.0 marked had less protection than under 0.4.0.** Its file and its original's both meant incarnation 0. With one shared log address, each
cluster's primary committed to the other (balance 70,110 instead of 110, on disks of the real binary), and a SQLite process deleted the original's rows through the copy's file.

| Option | Result |
|---|---|
| Such a disk refuses to start until it has an incarnation | The copy's computes still reach the original, and every cluster that was ever restored stops at the upgrade |
| A file without the key must share two log addresses with the node | Built first. It refused every proxy and alias after the upgrade: 4 scripts failed in that form |
| The same, but the caller adopts the addresses that two nodes name | A copy that was at one address and later at another collected two votes. With proxies that were redirected at random, 40 of 1,061 commits went to the copy |
| A caller that has been served must have the node's last marked restore | A follower can serve a page node before the gap of a pending restore. That page node was then refused for good |
| **Addresses or restore. A vote ends at the next call, and a caller that has been served adopts nothing** | Chosen. Unlike 0.4.0, it needs no further call and no stored addresses |

`init` writes `incarnation = "0"`, so a new database has no address rule. For a file without the key, an embedded compute also compares gaps before it follows
moved nodes, and a silent log does not count as the open one. `old_copy_support.py` runs any script about copies on such files.

Such a file keeps one limit of 0.4.0: a starting process that finds the other copy at two log addresses uses it. It also has a new one. After two log nodes have moved,
SQLite cannot open by the outdated file (`old_file_misses_open_compute` and `old_file_waits_for_isolated_node` fail in that form, with an error). The key ends both.

## Page and compute directories

At first only log disks stored the incarnation. A restored log ignores the epochs of other restores, but a log that was never restored cannot recognize them.
So one page directory of a marked copy failed its original's running log with "lost committed records" (`copy_page_disk_fails_original`).

| Option, by reasoning | Result |
|---|---|
| The node refuses a directory of another incarnation | A restore could not use the page directories that were copied with it |
| The node sets such a directory aside | A stale cluster file would remove a good one |
| The node reports position 0 | It counts as a witness with an empty disk. Log disks and a cluster file from before a restore then resume the lost history (`stale_file_resumes_old_log_disks`) |
| One record for the directory, in `last-record` | The first status overwrites it, so the foreign runs are evidence again at the second start |
| **`last-record` and the runs each have a record. A foreign one makes the node neither evidence nor a witness** | Chosen. A recovering log waits for that shard, and a running log continues |

Only a later or an independent incarnation is foreign. The log of a later one has a gap or a pending mark, so the epochs already exclude an earlier one's positions,
and a directory that was copied with a restore remains a witness. A missing or damaged record means the cluster file's incarnation, so directories of earlier
releases behave as before, and a failed write hides no loss. While a mark is pending, a foreign position still raises the end of the gap.

Two cases remain. A copy that an earlier release marked has incarnation 0, so its page directory still fails the original's log. And with a stale file on every node, a log
that has resumed from before a restore, with a page copy of that time as its witness, is no longer stopped by a late page node of the restore. Those bytes are an original beside its copy.

## Recovery as one function

The rules were predicates between I/O calls in four files. `decide_recovery` now takes the summaries, the restart record and the reports, and returns
`Wait`, `SetDiskAside` or `Join`. Its test runs 4,500 combinations of one disk, its restart record, two peers and the page nodes' reports against
15 rules, with no process and no clock.

## Three smaller fixes

- Recovery removes the ids inside marked gaps, which [0.3.0 could leave](../bugs/restores/restored-ids-confirm-lost-commit.md).
- Disks of 0.1.0 and 0.2.0 have no start id, so two copies of one counted as a majority and confirmed its tail. They now count once. A checksum of the
  manifest would tell most disks apart, but not two copies of one disk from different times.
- `check_token` trusted a compute that was shut down, which hears of no later restore. It now fails.

## What has no fix

- [Old log disks](../bugs/restores/old-log-disks-start-new-history.md), while every witness is down, are a cluster that lost power before the commit.
- A log node that [resumes from a memory snapshot](../bugs/restores/memory-snapshot-is-trusted.md) can be the only node in two quorums.
- A repeated restore that rolls the cluster file back starts from the same bytes as the first (`rolled_back_cluster_file_reuses_lsns`). So does a
  second start from copies of disks that were marked and not yet started.

## The address rules are deleted

Since 0.6.0, a file without the key is refused, and its cluster is [converted once](../bugs/restores/old-file-reaches-other-copy.md).
