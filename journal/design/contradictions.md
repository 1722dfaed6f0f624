# Contradictions between the documents of 0.3.0

Where two statements differed, the stronger one was the target. "Text" means that both described one correct behavior.
"Run" marks a check on real processes. The other verdicts rest on the code or the test that they name.

| | Subject | Verdict | Evidence |
|---|---|---|---|
| CON1 | A session went back after a restore | Fixed | `session-goes-back-after-restore.md` |
| CON2 | An id runs twice within 24 hours | Fixed while `commit_id_budget` has room. An import without ids must be confirmed | `changed-since-pays-twice.md` |
| CON3 | Two restores can share LSNs | **Open** | `repeated_restore_reuses_lsns`. The help of `mark-restored` no longer denies it |
| CON4 | A miss gave `TOOOLD` where a hit succeeded | Fixed | `miss-too-old-where-hit-succeeds.md` |
| CON5 | The mass restart | Text. The README gave the time to the first answer only, and now has the failed queries too. The full rate is still unconfirmed | README, Performance |
| CON6 | Refusal past the failure budget | **Open.** To refuse, the log would have to wait for every observer, so one dead node would block its recovery. If every disk is old, no process can tell | `old_log_disks_start_new_history` (run) |
| CON7 | Wrong clocks | Fixed for most ids, and **open** for the rest. A pin of 0.1.0 or 0.2.0 has no TTL, so only a wall clock can expire it | `shared-wrong-clock-expires-ids.md`, `since_uuid_shares_forgotten_second` |
| CON8 | A successor's wait for the lease | Fixed: the compute waits, however it is promoted | e8c90ab. docs/embedding.md, "whichever compute replaces" |
| CON9 | Storing `SINCE` | Text | docs/guide/client.md, Commits: "store the id, its `since` and the operations" |
| CON10 | A resend after `UNKNOWN` gets `EXPIRED` | Fixed for `SINCE`, as CON2. **Open** for a UUIDv7 | `forgotten-uuid-is-not-settled.md` |
| CON11 | Retrying a commit | Text. The table is about one attempt, and a Redis client may have made several | docs/reference/protocol.md, Errors: "with the same id" |
| CON12 | Overload sustains itself | Fixed for a client's link. See the known issues for the rest | `client-link-collapse.md`, `untagged_backlog_commits_late` |
| CON13 | When a read is refused | **Open** once refusals have recurred for 2 s | `standing-overload-refuses-early.md` |
| CON14 | A stall of 300 ms | Fixed (run). Tagged commands count as separate connections, and not as a pipeline | `stall-refuses-short-timeouts.md` |
| CON15 | `AT` reads under overload | Text. The sentence is about processor time, for which they are never refused | docs/reference/protocol.md, Errors |
| CON16 | A read's deadline | Fixed | `client-read-ends-late.md` |
| CON17 | A log node's restart | Holds for a process that is stopped or killed. **Open** after `porthold down` | `down-removes-restart-records.md` (run) |
| CON18 | `Diverged` after a restore | Text. A compute that saw no lost record is still correct | docs/embedding.md, "Once a restore has dropped a record" |
| CON19 | Truncation with one or three copies | Fixed | `dead-third-copy-blocks-truncation.md` |
| CON20 | A log node's sizing | Text. Both pages say 870 MB, and count the reserve | docs/guide/sizing.md |
| CON21 | A page node's disk | Text | docs/internals/page-service.md, Sizing: `3 * (data + history)` |
| CON22 | Exit statuses | Text | docs/reference/commands.md: "`bench` has its own statuses" |
| CON23 | The time after `SIGTERM` | Fixed (run) | `shutdown-drops-running-request.md` |
| CON24 | Paths without a token | Text | docs/reference/configuration.md, `credentials` |
| CON25 | Readiness through a follower | Text. It depends on a status from the leader, which a follower forwards | `health.rs`, `continues_through_a_follower_while_only_the_link_to_the_leader_is_cut`. docs/internals/relays.md, Failures |
| CON26 | A silent connection without tokens | Text. It has nothing to authenticate, and was still open after 52 s (run) | docs/reference/protocol.md, Limits |
| CON27 | redis-py's pipeline | **Open** | `default-pipeline-is-refused.md` (run) |
| CON28 | The size of a commit | No conflict. 1 GiB bounds a log record and 64 MiB a request. SQLite writes appended blocks ahead, and one commit makes them visible | `large_transaction_is_atomic_although_it_spills` |
| CON29 | Caches in an upgrade | No conflict. The rolling procedure excludes releases that stop every node, as 0.3.0 and 0.4.0 do | docs/guide/maintenance.md |
| CON30 | Recovery has no timeout | Text. No request waits for it: a read and a commit each ended after their 1 s (run). A timeout would lose commits | docs/internals/log-service.md, Lost records |
| CON31 | The options of `init` | Text (run) | docs/reference/commands.md, init |
| CON32 | A relay's children | Text: four of its own, and eight that fall back to it | `fallback_children_leave_slots_for_a_relays_own`. docs/internals/relays.md, The tree |
| CON33 | "Test services" | Text. They carry the promises of docs/reference/promises.md | docs/reference/comparison.md |

`untagged_backlog_commits_late.py` once lost its connection: it used one TLS socket from two threads. One thread now sends and receives, with the same workload and limit.
