# Sessions, restores, slow disks and moved computes (63edfdc)

Found: `restore_revives_replaced_tail`, `lost_session_commits_in_failover`, `recovery_waits_for_stalled_disk`, `added_candidate_has_no_successor`,
`client_adopts_old_address`, `waiting_min_read_gets_tooold` and `candidate_skips_primary_pages`.

## Held

| Test | Count |
|---|---|
| `history_load.py`, in 11 runs with `SESSION` on 60% of tagged and untagged requests. Three had relays, and one mostly cold starts | 13 runs, 549,561 outcomes, 4.3 million slices, 736 faults (178 slow or stalled disks). 18 of 18 planted faults were detected |
| 120 Rust sessions on 8 computes, with open, resumed and dropped commits, and computes left running or paused across restores | 17 restores, 158,353 commits, 318,607 reads: no wrong balance, repeated commit or needless `TooOld` |
| SQLite sessions with `porthold_wait`, in a primary's and a replica's process that were left running | 10 restores, 22,532 reads, and all 3,382 commits outside the gaps present |
| A log follower installs a snapshot, with syncs of 0 to 400 ms and kills just afterwards. It then forms a majority with each other node, under a cold primary | 12 snapshots, 13,572 resends with their original outcomes |
| Each of 9 computes moves, mostly to another's old address, with `SIGHUP` | 13 moves, 126,679 Rust commits, no failed call. The relay tree recovered each time |
| `SIGTERM` of the primary under tagged, untagged and mixed pipelines, with and without TLS | 960 connections: every applied commit was answered |
| The read-only token, also under the other token's file name: commands, SQLite takeovers, and tagged and untagged RESP | 32 attempts refused (28 for the token), with epoch and LSN unchanged |

One earlier SQLite run is not counted: its checker took the token outside the read's transaction.
A stalled log disk must not include the restart record: blocking that write stops the leader, and looks like a bug.

## Leads

- Fixed: [requests failed while one page copy was slow](../bugs/page-service/slow-page-disk-fails-reads.md).
- `history_load.py` still notes "SIGTERM dropped the reply of a commit" (14 in 66 stops). Its client reads no reply after a failed send, and one that does lost none.
- From reading: a primary that has had no `SIGHUP` does not know an added candidate, so it does not resign when a shard is cut off.
- From reading: a Rust client never asks its seeds again, and refuses two computes that have swapped addresses.
- From reading: a log node that returns each id file in just under 3 s keeps the transfer, and so delays a cold primary.
- Not run: a page rebuild from a stalled source beside a third copy, a snapshot with over 4 million ids, and raw gRPC calls with the read-only token.
