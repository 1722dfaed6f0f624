# Tests that were changed after they failed

Someone who wrote neither the test nor the change checked each one: was the original wrong, and is the
replacement as strict? Only the originals of the differential, prewarm and last two tests are in the history.
The others were reconstructed from the comments and [simulation.md](simulation.md).

| Test | Original wrong? | As strict? | Action |
|---|---|---|---|
| `untouched_page_takes_one_ordinary_fetch_under_lag` | Yes | For its promise; one case was lost | Added that case |
| `scan_takes_about_one_fetch_a_page_while_another_range_is_written` | Only below the minimum `log_memory` | No | Restored the sizes |
| SQLite's `matches_a_plain_file` | Yes | Yes | None |
| `small_update_logs_only_differences` | Yes | Same bound; one path was untested | Added a test |
| `prewarm_loads_the_hottest_pages_until_the_cache_is_full` | Obsolete | No | Changed the workload |
| SQLite's `read_fails_while_the_page_service_is_down` | Yes | No | Added the lost case |
| SQLite's `inherited_exclusive_locking_leaves_no_reader_stale` | Obsolete | Yes | None |

## The untouched page

The promise is one fetch for a page untouched for hours. The original wrote it in the segment that holds
the page service's LSN, which is a recent write. The replacement keeps the assertions, and its
companion shows that a global floor still times out. But the original had found a real limit: after a
cold start that page's bound is the segment's end. A new test keeps that order under the defaults, and
requires exact bytes, one fetch and one log request. With `roll_forward=false` the read still waits.

## The scan

The original required at most 1.1 fetches a page with 0 bytes, 1,000 bytes and 1 MiB of log memory. The
first two fail, because an image that outlasts the tail is fetched again. That costs time, not
correctness, and a cluster file refuses less than 64 KiB, so the cache was not changed. But the
replacement ran only 4 KiB: it dropped 1 MiB, which had passed, and the byte comparison at the small
sizes. All four sizes now run, with 1.1 fetches a page from 4 KiB and 2.1 below.

## Conditional DDL

Reproduced on a plain file with two connections and no Porthold: after one drops an index, the other's
`CREATE INDEX` fails with "already exists" from its cached schema. So the expected result was not a
function of the data. The conditional statement rereads the schema and creates the index. The compared
contents include `sqlite_schema` with root pages, so a lost or stale DDL change still fails the test.

## The small update

Without the wait for cached blocks, the record has 4,292 bytes in six runs of six. That is by design: a
commit never fetches, so it logs an uncached block's sectors whole. The bound of 100 to 400 bytes stands.
But the test's own prefetch hides the commit's, which is what ends that state.
`repeated_update_of_uncached_blocks_converges_to_differences` covers it, and does not converge without it.

## Prewarm

The eviction policy counts a page's reads once a tick, so the original's consecutive reads count once.
The assertions were kept. But in the original the order by frequency was the reverse of the order by
recency, and in the replacement the two were equal, so a list of reused pages sorted by recency would
have passed. The two orders are opposite again.

## The read with the page service down

Readahead could cache the whole table before the service failed, so the test now empties the cache first. The
original was wrong, but the edit was weaker: with an empty cache the first read to fail is the file's header,
and no table block is ever requested. A VFS that returns zeros for any failed read past the header passed the
edited test, and failed the original. The test now runs twice, once inside a transaction that already holds
the header, and fails on that break again.

## Inherited exclusive locking

The original set the pragma outside a transaction. The VFS now refuses the next read in that state, so the
original's first write could no longer succeed, and a new test asserts that refusal. The edit sets the pragma
under the lock, which is the one remaining way into the same state, and keeps every assertion. It fails if a
commit keeps the write lock, and if a write without the lock is accepted. Neither version checked that the
exclusive connection's own reads are current, and they were not: `ATTACH` is now refused by default for that.

## Review of every test edit from `802c067` to `471e003`

The reviewer wrote none of them, and read the difference of every existing test file, inline test module, fixture and
scenario. No test was deleted or ignored, and no seed was changed. One edit was weaker. The edits that are not listed are
renames, moved helpers, changed signatures and added cases.

| Edit | Verdict |
|---|---|
| The client port's fixture starts 2 workers, where the port used to take the test's runtime | **Weaker for two tests.** `commits_deep_pipelines_from_many_connections_exactly_once` had 4 event loops and `pipelines_match_serial_execution` 3. `383cdcf` restored those numbers. The single-threaded tests keep their second loop |
| `gives_spare_capacity_to_prefetch` expects 3,900 to 4,400 prefetches, not 5,900 to 6,400 | As strict. Prefetch is now limited to 80% of the capacity on purpose. The range has the same width, and demand still gets all 4,000 |
| The log's fixture sets `observation_timeout` to zero | As strict. The wait is new, so the old tests keep their timing. Only `lost_records` and the tests on real processes cover the wait |
| SQLite's `ATTACH` tests pass `allow_attach=1` | As strict. Without it they would pass on the new default refusal and never reach the checks that they name. New tests cover the default, and that a refused `ATTACH` fences nobody |
| `read_fails_while_the_page_service_is_down` runs twice | Stricter, as [above](#the-read-with-the-page-service-down) |
| SQLite's fork test uses two accounts and the shared `DEPOSIT` | As strict. It still commits exactly one increment |
| Python's concurrent increments use a thread pool | Stricter. An exception in a thread now fails the test |
| The load tests have a timeout, and the recovery test's counts are 1,000 times larger | As strict. The ratios and the expected time are unchanged |
| The chaos test expects two more actions | Stricter |
| `mass-restart` and `overload` pin their replicas, and `overload` sets `load_threads` | The rates, faults and limits are unchanged, and so is the check of the answers. But their latencies are not comparable with earlier runs: see [mass-restart.md](mass-restart.md) |

The independent check changed one of its own assertions after it failed. It accepted only `SQLITE_IOERR_READ` and
`SQLITE_IOERR_LOCK` from a reader, as `docs/guide/sqlite.md` said, and a timed-out `porthold_wait` gave `SQLITE_ERROR`. That code was kept,
because SQLite rolls back an open transaction on an I/O error. The page now lists it, and the check
accepts it only with the message `porthold: TIMEOUT`. A second reviewer, who did not write that edit, found it sound: it admits one
more way to fail with a timeout, and no check of a returned value changed.

## Review of the test edits in `2ae9bfe`

That commit proves each position's history and makes a conflict an outcome. The reviewer wrote none of it, and read
every change to an existing test file, inline test module, fuzz target and the simulation. No test was deleted or
ignored, and no seed or limit was changed. One edit was weaker. The edits that are not listed are changed signatures.

| Edit | Verdict |
|---|---|
| The `run_file` fuzz target requires that an index decodes again, not that it keeps its length | **Weaker.** The original was wrong, since an empty or ragged list of epochs is normalized. But the edit would pass a decoder that drops discards. The lengths are compared again, without that list |
| `failed_check_names_its_operation_and_changes_nothing` uses a new id for each conflict, and no longer requires an unchanged log | As strict. A conflict is a record now. The test requires that those records change nothing, and that the page's LSN is still 0 |
| The client port's `applies_every_operation_and_reports_conflicts` uses a new id for each conflict | As strict, but for the reuse of an id after a conflict, which is now refused and has its own test |
| `since_refuses_a_retry_older_than_the_remembered_ids` expects `Expired`, not `Unknown` | As strict, on the same LSNs |
| The log's fixture turns `waits_for_shards` off | As strict. The wait is new, and `lost_records` turns it on |
| `refuses_old_log_disks_while_a_page_node_or_a_compute_remembers_more` parses the new `last-record` | As strict. Only its wait changed |
| The conformance suite passes 12 checks, not 11 | Stricter. But no defect showed that the new check can fail, so one was added |
| The simulation bounds a conflict's LSN by the id's first attempt, not by this one | As strict. A resend returns the original LSN, which must now be that of the record |
| The simulation accepts any `Expired`, as it did any `Unknown` | As strict, and too loose for the new promises. It also gave every id `since` whenever ids could be forgotten, so the search of the log never ran, and it checked a conflict against the model only if a client was told. All three are fixed |

`tests/independent` was then changed by this reviewer. Its chain of dependent commits resent a conflicted id until it
committed, and now takes a new id. "A true `CHECK` gives no `CONFLICT`" exempts an id only if one of its attempts may
have overtaken its predecessor. Three checks were added: two that a conflict is final, and that only an old id expires.

## Review of the other test edits from `23d1ca3` to `130c2d6`

The reviewer wrote none of them, and read each removed or changed line of the test files, inline test modules, checkers and
fuzz targets. Four tests were deleted, each with a successor below, and none was ignored. Five edits were weaker. The edits
that are not listed are renames, changed signatures and added cases.

| Edit | Verdict |
|---|---|
| `chain.py` exempts an id that may have overtaken its predecessor | **Weaker.** Only its `CONFLICT` is legitimate, but its `ERR` passed too. `ERR` is a violation again |
| `transfers.py` draws repeats from commits and conflicts together | **Weaker.** A batch adds one commit and all of its conflicts, so fewer repeats checked "a repeat returns the original LSN". Commits have their two repeats again, and conflicts two more |
| 30% of the simulation's runs with shared memory have only restores, and there are 2,000 seeds, not 1,500 | **Weaker.** The expected number of runs with shared memory and other faults fell from 450 to 420. With 2,200 seeds it is 462 |
| The simulation's checker lets any attempt leave a conflict record | **Weaker.** A refused id could leave no record before. An id whose attempts all gave `OVERLOADED` or `EXPIRED` again may have none |
| The capacity tests became tests of `FairQueue` and `Capacity` | **Weaker.** The shares are now exact, but nothing required a prompt refusal, an answer to every request, or that demand stays within the rate. All three are asserted again. The limit of 50 ms holds once overload lasts; before that the queue absorbs a burst for 100 ms, by design |
| `queues_a_longer_burst_of_commits_than_of_reads` was deleted | As strict. The fairness test requires waits of exactly 30 ms and 4 ms, and a new test a whole burst |
| The rest of the simulation's checker | Stricter. A reply must equal the log's record, and every record is checked against the model. `Diverged` is allowed only after a restore |
| The descriptor test reserves 2 descriptors for each read connection, not 1 for each worker's stream | As strict for the new design. But it counted one descriptor for a service's accepted connection, which takes two, and none for workers and log streams. It counts them now |
| The page client's scripted node and the dispatcher's tests use frames | As strict, with the same replies, seeds and limits. The damaged reply has a flipped bit in its frame |
| `refuses_connections_past_the_limit_until_one_closes` is refused at its first command, not on connecting | As strict. That is the new rule. It also requires that no commit ran and that the connection closes |
| The silent TLS client counts as evicted, not as stalled | Stricter. It must also be closed |
| SQLite's export tests pass `allow_export=1` | As strict. Their refusals use the same connection, and `script_state` covers the default |
| SQLite's credentials tests share a fixture, and the client without TLS passes `tls=0` | As strict. Without `tls=0` it is now refused before it connects, which has its own test |
| Command tests pass `--raw` and `--disposable`, and the payment examples use UUIDv7 ids | As strict. One test still pays with a random id |
| `bound_is_never_too_low_and_is_exact_for_dense_page_numbers`, `refuses_unsorted_pages` and `decodes_page_differences_of_every_length_and_refuses_a_truncated_one` were deleted | As strict. Sets are now exact and cannot be unsorted. `page_set_tests` covers the same page numbers and every truncation, and the list's order and floor have a fixed case |
| The Shuttle tests count hits, and `full_file_system` fails when it cannot run | Stricter |
| The test of a corrupt batch builds no running compute | As strict. Its replay was paused before |

## Review of the test edits from `130c2d6` to `2c3e1e8`

The reviewer wrote none of them, and read each removed or changed line of the test files, inline test modules, checkers,
scenarios and fuzz targets. No test was deleted or ignored: two moved, with the same assertions. Three edits were weaker.
The edits that are not listed are renames, changed signatures and added cases.

| Edit | Verdict |
|---|---|
| The admission tests' log carries a tick's unused bytes over to the next append | **Weaker for a stall.** The original was wrong: it charged a whole 10 ms tick for each append, so with appends of 16 KiB the log was slower than the capacity that the test names. The rates and limits are unchanged. But bytes carried into a stall let up to 99 of its 150 commits through. A stall now cancels them |
| A quarter of the simulation's runs have relays, and 3 to 6 computes | **Weaker.** With 2,200 seeds, the expected number of runs without relays, among them all with one or two computes, fell to 1,650. With 2,940 seeds it is 2,205 |
| `9c420a8`: the simulation's checker accepts a read after a restore if both histories are identical and the read is at their end | **Weaker, and already reverted by `e7b6ed1`.** The bytes are right in both histories, so this reviewer first accepted it. But it hid a relay that confirmed the end to a compute of the old history, which `5152b4e` fixed. The checker is as it was |
| 30% of the simulation's runs with relays have only restores, and restores have two more faults | As strict with 2,940 seeds: 515 runs are expected to have relays and other faults, against 501 before |
| `45e7f2f`: `chain.py`, `transfers.py`, the simulation's outcomes and seeds, the descriptor test, `FairQueue` and `Capacity` | Stricter, each as the section above says. The descriptor test's `<` became `<=`, on a sum that is now larger. The queue's 200 added steps only drain it, and its shares are measured over the same steps |
| The bench's check that no LSN occurs twice moved from `Checker::load` to `check_commits` | As strict. Every run calls that once, on a model of all shares' commits. Only a share that checks its queries alone skips it |
| The thread count test expects 3 for a log node, not 2 | As strict. It is the new default, and still an equality |
| The dispatcher's simulation takes `is_distant`, and the log's fixture a link delay | As strict. The old tests pass `false` and no delay |
| The simulation partitions the relay link too, and draws `start_up_log_reads` | Stricter |

## Review of the tests that were weakened before 0.3.0

The reviewer wrote none of them.

| Edit | Verdict |
|---|---|
| The retry bound rose from 532 to 566 | **The original was right.** [Restored, and the system fixed](../bugs/clients/retry-burst-doubled.md) |
| The replay test omits a cut to 2% | **The case is valid.** Added as [an expected failure](../bugs/compute/replay-lags-after-link-cut.md) |
| No test had a payment after an import | Added as [an expected failure](../bugs/backups/payment-refused-after-import.md) |
| `fc8c7dd` copies the disks back in the test of partial restore marks | The original was wrong. Two current disks cannot tell a marked node that answers late from one that is down, and must serve then. The edit keeps every assertion, and `marked_disks_wait_for_the_third_mark` has two marks on current disks. Nothing showed that what the two nodes commit survives the remaining marks, which is now asserted |
| `2948cda` and `a94c9b2` lower an ideal of the overload matrix only when a cell would fail | **Weaker, and reverted.** A peak may well be biased, but this retest could only turn a failure into a pass. By the recorded runs, `log-cpu`, `relays-replica-link`, `lag-log-cpu` and `load-3x-cpu` fail again, and so does `log-link` with three shards. They miss a speed target, and were neither tuned nor rerun |
| `2948cda` replaced the limit of `primary-link`, 3, by 3.7 and 2.5 | **The original is restored** beside those two |
| `chaos` gives commits their own connections | **Weaker, and restored.** No read was pipelined behind a commit. |
| `5cdd811` raised the `log_memory` of `mass-restart` from 128 to 256 MiB | **Weaker, and restored.** The sizing rule asks for only 96 MiB. The published figures had 256, and say so |
| `mass-restart` pins its replicas | Kept. It stands for separate machines, and changes latencies but no rate, fault or check |
| The bench accepts `EXPIRED`, and an isolated node's reply to `PING` | As strict. The first is the new name of `UNKNOWN since=`, and the second gets that node's answers checked. The bench has always counted an error as a failure and never as a violation, so only `tests/independent` and the simulation judge whether an error was allowed |
| The independent check accepts a timeout of `porthold_wait`, and the simulation any `Expired` | As the sections above say: the first is sound, and the second was made strict again |
| The routing simulation runs one seed, and no client under 200 requests a second | **Too weak.** Most of seeds 1 to 24 failed by now, not 4. After fixes for [prefetches](../bugs/cache/prefetches-unbalance-queries.md) and [jitter](../bugs/clients/light-client-under-jitter.md), 1 of 48 does. No bound changed, and what remains is expected to fail |
| The fuzzing of requests predates tags | The target already parsed tags, but its seed had one, in inline form. With tagged arrays added, 838,000 runs in 7 minutes found nothing. It executes no command, so only `tests/port/tags.rs` and `tests/independent` cover the order of replies |

After the restoration, `chaos` (30 s at 2,000 commits/s) and `mass-restart` (4 replicas) had no violation. Neither was run at its full rate.

## Review of the test edits since `c5f2325`

The reviewer wrote none of them, and read each removed or changed line of the existing tests and checkers. The bug scripts were compared with the testers' originals
by their syntax trees. The edits that are not listed are changed signatures, version numbers, style and added cases.

| Edit | Verdict |
|---|---|
| `refuses_to_wipe_disks_past_the_failure_budget_without_force` wipes while the peers run | As strict. Wiping beside a stopped peer was the bug, and is now asserted to be refused. Every earlier refusal remains |
| `readiness` and `clock_steps` wipe with `--force` | As strict. It is their set-up, and leaves the same disks |
| The `divergence` tests expect `Diverged`, not `Unavailable` | Stricter. Commits and promotion are checked too |
| `query_across_a_restore_fails_instead_of_summing_two_histories` expects `TOOOLD` for a lost `MIN` | Stricter. The original required a session to go back. The balances are still read, at a kept LSN |
| `reports_a_plain_failure_only_if_no_attempt_can_have_committed` drops `TOOOLD` | As strict. A commit now gets it only for an LSN in a gap, after its id was looked up, and a failed read is `Unavailable`. Two new tests cover the same sequences |
| The simulation accepts `TooOld` for a `MIN` in a gap | Stricter. Success there is now a violation |
| An old backup is restored with `--no-open-commits` | Stricter. The refusal without it is asserted |
| Ids with `SINCE` are kept: `commit_ids` in the compute and the log, the harness's expired commit, `forgotten_ids.py`, `backed_up_ids.py` | As strict. A resend must get its original reply, and `EXPIRED` is still required once the budget is full |
| `forgotten_undated_id_is_found_in_the_log` commits without a resend, not with a current `SINCE`, while searches stall | The original required the second payment of `changed_since_pays_twice`. It is a cost of that fix: such a commit now needs the search |
| The bench allows 24 bytes of log index for a change, not 22 | Looser by the two bytes of the wider checksum, as is the documented rule |
| `promotes_a_replica_and_lets_a_candidate_take_over` pauses the former primary | As strict for the candidate. The former primary may now win too, and must still read every commit |
| `suspended_machine_reads_stale` kills the log, and runs for a replica too | Stricter. It accepts only an error, and both roles read the old balance on `c5f2325` |
| `old_backup_id_pays_twice` imports a checked-in backup | As strict. It pays twice on `c5f2325` |
| `replies_lost_at_shutdown` signals at the first byte of the read's reply, not after 10 ms | As strict. The original required a reply to a read that may never have started. The edit fails on `c5f2325` in 2 of 2 runs |
| `added_page_copy_is_unused` requires the commit | Stricter. The original also passed on a warning |
| `discard_frees_no_disk` measures both copies; the test of failed write-back cannot skip | Stricter |

A further reader ran these two against a build that lacks the behavior.

| Edit | Verdict |
|---|---|
| `slow_sync_prevents_election` waits 60 s, not 22 | Looser as a time limit, and as strict for the bug. Without the fix there is no leader after 60 s either, and with it the script takes 13 s. It would miss an election that took 22 to 60 s, which no document rules out |
| `holds_commits_back_while_the_link_queues_but_not_behind_waiting_commits` uses a slow link | The first half is stricter: it fails if the window never shrinks, which the original did not check. The bound on the first burst is gone, as a recorded cost. The second half is looser: it still fails if overtaken commits keep their slots, but requires two further commits, not all. Requiring all failed, since a closed window reopened only with replies. An overtaken commit now counts as one, and the test requires all again. `a_slow_log_does_not_hold_commits_back` covers an open window |

## Review of the test edits in `a8195a4`, `9e30be5`, `e97b9c1` and `6b585ab`

The reviewer wrote none of them. The Rust tests ran twice on the unchanged code, where all passed, and twice with each named defect put in.

| Edit | Verdict |
|---|---|
| `install_snapshot` starts again if the follower needed no snapshot | As strict. The original could miss its trigger. Only the set-up repeats, and a failure in it still fails the test. Keeping the replaced segments, and never counting the snapshot as applied, each fail 2 of 2 runs. A campaign before the snapshot is durable fails 9 of 10 on a busy machine: that test's fixed sleep is unchanged |
| `new_leader_knows_that_the_writer_has_closed` has a stable leader, and waits for the successor's entry | As strict. It fails if the close is not logged, and if a new leader ignores it. The original's 2 s for the commit of the close are now 60 s, which no document rules out |
| `signal_node` and `suspended_machine_reads_stale` wait until the process has stopped | Stricter. The fault is certain to be in place, and no assertion changed |
| `replies_lost_at_shutdown` signals at the first byte of the read's reply | As strict. The rate, the link and both assertions are unchanged, and commits still arrive during the reply. It was not run again on an old build |
| `untagged_backlog_commits_late` uses one thread | As strict. The commits, the link and the 3 s are unchanged, and a lost connection is still an exception. It shows 5,308 late commits, and its control none |
| The mock's link keeps a schedule of 2 ms for each request | **As strict for the window, but it hid a bug.** With `63edfdc`, the test fails if the window never shrinks, if overtaken commits keep their slots, and if they do not reopen it. But its failures under load, a reset of a connection that was over 6 s behind, also happen on real processes, and the edit keeps the backlog below that. The case is now [an expected failure](../bugs/clients/discovery-resets-slow-read.md) |

## Review of the test edits in `52dd766`

The reviewer wrote none of them. `1a63777` changed only a signature in an older test.

| Edit | Verdict |
|---|---|
| The two tests of a rollback under an R-tree expect the new total at once, not `SQLITE_BUSY_SNAPSHOT` first | Stricter in what they assert |
| The two tests of inherited exclusive locking expect `SQLITE_PERM`, not an I/O error | As strict in what they assert: the same statement fails, with an exact code and reason |
| All four together | **Weaker in coverage, and restored but for one check.** They no longer reach the checks in the file's methods, which still serve while the application has replaced the trace callback. With the four checks of `check_held_lock` disabled, and an abort for a write without a lock, all 94 tests of `tests/vfs` and the 6 related scripts of `tests/bugs/fixed` passed. `file_methods_refuse_a_lock_that_was_kept_with_no_event` has the old expectations, and fails without each of three checks. That of `has_foreign_rtree` has no test, since another precedes it there |

## Review of the test edits in the storage fixes from `09ad6db` to `681a4c8`

The reviewer wrote none of them. A verdict is from reading, unless it names a run.

| Edit | Verdict |
|---|---|
| Calls of `choose_merge`, `create_file` and `advance_to` get one more argument; `replace_node` moves to `sqlite_support.py` | As strict. No assertion changed |
| `assert_export`, two tests of id backups and the backup format's test cover the forgotten times | Stricter |
| `rebuild_removes_only_intact_run` fills the disk after the copy, and requires the rebuild | Stricter. It fails on `ce456a9`, with `has_run=False` |
| `old_log_disks_start_new_history` renames its directories; `repeated_restore_reuses_lsns` and `session_past_log_end_is_accepted` delete the restart records | As strict. Each keeps its assertion, and avoids the part that `3614bc6` fixed |
| `unpin_leaves_full_disk_failed`, `cache_keeps_lost_history`, `restored_ids_confirm_lost_commit`, `saved_position_ends_gap_in_lost_history` and `gap_at_limit_repeats_lsns` move to `manual` | Unchanged, and each has a new Rust test. CI no longer runs them on real processes. The fourth keeps its restart records, so since `3614bc6` it would pass without its own fix |

## Review of the test edits in `3614bc6`, `14ffa53` and `775baff`

The reviewer wrote none of them. Both forms of each script ran on builds before and after the fixes. Both forms of the port tests passed 3 runs on the unchanged code.

| Edit | Verdict |
|---|---|
| `old_log_disks_start_new_history` renames the old directories back | As strict, with the same assertion and pattern. The original and `--copy` fail before the fix and pass after it. The new form fails on both builds, and its control passes |
| `repeated_restore_reuses_lsns` deletes shared memory before each restore | As strict, with the same assertion and pattern. The original, now `--control`, fails before the fix and passes 14 restores after it. The new form fails on both builds |
| Those two together | A default run of the scripts no longer has the fixed cases. Each has a Rust test, which runs the nodes in one process |
| `session_past_log_end_is_accepted` deletes shared memory | As strict, and necessary: the token would now be inside the second gap, not past the log's end. The new form reads 100 before `a0ac399`, and gets `TOOOLD` now |
| `sheds_the_backlog_of_one_connection_only_if_it_is_tagged` has a timeout of 1 s, not 250 ms, and twice the untagged reads | As strict for the defects tried. Both forms fail if an untagged backlog is read ahead and charged like a tagged one (3 of 3 runs), and if a tagged one is not charged (1 of 1). Neither fails if only the untagged input of one receive is charged (0 of 3). The untagged half now tolerates a charged delay of 100 ms, not 25, and the tagged half requires as much |
| `closes_plaintext_and_silent_clients_of_a_tls_port` uses two servers | Stricter: it also asserts that the plaintext client was not evicted. Both forms fail without the timeout of a silent client (1 of 1) |

## Review of the test edits in `a0ac399`, `775baff` and `0af2249`

The reviewer wrote none of them. `7bfb882` and `3df4e64` only add to older tests.

| Edit | Verdict |
|---|---|
| `settles_an_open_commit_of_a_lost_session_without_raising_its_token` opens the commit with an earlier token, or none | As strict. The original required a bug. It fails 2 of 2 runs if the resend raises the token, and if `TOOOLD` settles the attempts of other tokens |
| `sheds_the_backlog_of_one_connection_only_if_it_is_tagged` has a timeout of 1 s, not 250 ms, and twice the untagged reads | As strict for its subject. It fails if an untagged backlog is treated as a tagged one, and if a tagged one is not shed. The tagged half is stricter. The untagged half now allows a computed delay of 100 ms, not 25 |
| `closes_plaintext_and_silent_clients_of_a_tls_port` uses two servers | As strict, by reading: every assertion remains, and one is new |
| `killed_import_hides_commit` accepts an import that exits without a fence | As strict. That exit is the fix, the balance must still be 5, and a build without the fix fails |

## Review of the test edits in `d27f2bca`

The reviewer wrote none of them. That commit removes `allow_attach`, and narrows the promise of `autocommit_returning=1` to the timing of a local file.

| Edit | Verdict |
|---|---|
| `refused_transaction_commits_nothing_*` requires that `COMMIT` succeeds after a refused `RELEASE` | **Weaker, and a silent loss.** The connection reported an open transaction, whose retry succeeded with no rows. [The system is fixed](../bugs/sqlite/retried-release-commits-nothing.md), and `COMMIT` must now fail after all eight scripts |
| The three tests of `query_only` behind a `RETURNING` remain, and `no_write_joins_an_unfinished_incremental_vacuum` sets only the main database's | **Weaker.** The library no longer set the flag behind a `RETURNING`, so they passed while it lost `temp.query_only` behind a vacuum. `incremental_vacuum_keeps_the_value_of_query_only` has that case |
| `returning_commits_as_on_local_file.py` replaces four scripts | As strict for the narrower promise, with each trigger. **Weaker for the default:** any error counted as a refusal. It requires `SQLITE_PERM` again |
| `every_pair_of_statements_commits_as_on_a_local_file` replaces seven tests of refusals behind a `RETURNING` | As strict for the narrower promise. It compares each result code and what another connection sees, with blobs, nested writes, index flushes and new trace callbacks |
| `failed_commit_fails_the_next_statement` replaces `failed_commit_after_returning_rows_fails_the_next_statement` | Stricter: the same four statements, and five more cases |
| `inherits_no_unsafe_mode_from_an_attached_file` replaces six tests of inherited modes; `file_methods_refuse_a_lock_that_was_kept_with_no_event` loses its three attached cases | As strict. Only an attached database could inherit a mode. The refusal of `ATTACH` and a snapshot under exclusive locking have their tests |
| Six tests and two scripts of refused transactions make Porthold the main database, and two drop the other orders | As strict. The triggers and assertions remain, and the other orders cannot be opened |
| `new_trace_callback_keeps_attached_snapshot` and `normal_locking_after_refusal_is_old` use a main database | Stricter. They accepted an error, and now require the new value |
| `runs_on_the_connection_of_an_attached_database` is deleted; the test of trace forwarding and the shell's test attach a snapshot | Obsolete, and as strict |

The reviewer's own fixes changed six tests. A vacuum outside a transaction [can no longer be unfinished](sqlite-commit-timing.md).

| Edit | Why |
|---|---|
| `matches_a_plain_file` drops rows with no column outside a transaction | The vacuum returns none. Page counts and contents are still compared |
| `no_write_joins_an_unfinished_incremental_vacuum` is deleted | `statement_end.rs` requires that the vacuum, and an untraced write behind it, are durable at once |
| `refuses_a_write_whose_commit_waits_for_an_unfinished_pragma` and `check_interrupts_open_cursors` vacuum an attached database | Its cursor still defers a commit. The assertions remain |
| `write_cannot_continue_after_its_transaction_was_rolled_back` vacuums in a transaction, and `rolled_back_write_changes_cache` has `autocommit_returning=1` | Only there can those writes be unfinished. The assertions remain, and the first adds `mmap_size=0` |

A second reviewer, who wrote neither `094f2bcb` nor `551d47ed`, checked those six by reading. `551d47ed` only adds tests.

| Test | Verdict |
|---|---|
| `matches_a_plain_file` | As strict. Only the local file's rows with no column are dropped, so such a row from Porthold fails |
| `no_write_joins_an_unfinished_incremental_vacuum` | **Weaker, and restored.** Its replacement had no blob, `OR ROLLBACK`, nested write or transaction behind the vacuum. `no_write_waits_for_the_cursor_of_an_incremental_vacuum` has them |
| `refuses_a_write_whose_commit_waits_for_an_unfinished_pragma` | As strict. The main database's vacuum has no unfinished state left to test |
| `check_interrupts_open_cursors` | As strict for the refusal's reason. The lock now refuses, so the script no longer reaches the start event's interrupt, which `failed_check_interrupts_no_other_statement` covers |
| `write_cannot_continue_after_its_transaction_was_rolled_back` | Stricter |
| `rolled_back_write_changes_cache` | **Weaker, and restored.** It no longer ran with default settings, and now runs with both |

That review also found [two losses with no new trace callback](../bugs/sqlite/busy-attached-file-defers-commit.md), which are fixed.

## Review of the test edits in `a8ddc913`

The reviewer wrote none of them. No Rust test was deleted. Changed signatures, version numbers and the added `new-incarnation` step are not listed.
The scripts of `manual` have since been deleted, so their verdicts are from reading.

| Edit | Verdict |
|---|---|
| `check_clusters_stay_apart` gives the client the copy's own node if neither has an incarnation | **Weaker, and restored.** It hid a commit to the wrong database, which is [now fixed](incarnations.md#two-holes-that-an-independent-test-found). The exception remains only for disks that were copied after 0.5.0 marked them. Those are a second cluster that skipped `new-incarnation`, which must share no address |
| `marked_copy_at_the_address_of_a_stopped_node_counts_as_down` and `client_of_a_stopped_copy_neither_uses_nor_fails_the_original_at_one_of_its_addresses` create an incarnation | **Weaker, and restored.** Each also runs without one |
| The scripts about copies get an incarnation from `support.mark_restored` | **Weaker for upgraded data, and restored.** On files without one, `unstarted_copy_commits_to_original`, `copy_redirects_embedded_compute` and, with a later start, `starting_copy_commits_to_original` committed to the original. The `old_` scripts run that form |
| `marked_copy_disk_stops_original` moves to `fixed` | Fixed only for a copy with an incarnation. The other form is an expected failure again, `old_copy_disk_stops_original` |
| Six scripts call `forget_restore_lsns` | As strict in what they assert. Each needs a second restore that ends below the first, or that only the log raises, which the recorded LSNs would prevent. In `damaged_restore_disk_stops_start` and `damaged_restore_disk_fails_log` the damaged disk is now of another incarnation, and is not read. The tests of damaged disks in `restores.rs` still compare marks within one |
| `lost_session_commits_in_failover` and `open_commit_never_settles_after_restore` reopen the client | As strict: the token and the open `Commit` outlive the client. But no test showed that a connected client refuses the restored node. `refuses_another_database_that_has_taken_the_address` now does |
| `restore_hides_alias` and `early_open_after_restore_hides_alias` update the alias's file | As strict, and necessary. The old compute now differs by its incarnation, so neither compares two logs after the restore. Both also pass on files without one, where they do |
| `confirms_only_what_every_possible_leader_had` expects 10, not 30 | Stricter. Two disks without a start id may be one |
| `mark_restored_serves_unfinished_import` requires the reason; `directed.py` accepts only `TOOOLD`; `support.mark_restored` fails if the command does | Stricter |
| `partly_proxied_node_is_refused` drops the search for the refusal; five scripts wait for readiness or a new message, not for "delete its directory" | As strict. Each verdict is computed as before |
| `check_damaged_version_4_disk` ends shortly after the node is running | As strict. Its form without an incarnation still fails as expected |
| `refuses_bad_input_and_then_marks_no_directory` passes `--above` to the new command; `fetch_status` waits for the port | As strict |

## Review of the test edits for lag, stored pages and the pruned scripts

The reviewer wrote none of them. Changed signatures and visibility are not listed.

| Commit and edit | Verdict |
|---|---|
| `bcf4f0ba` deletes `refuses_the_intervals_that_the_memory_bound_has_dropped` | Obsolete, and stricter. It required the refusal that was the bug. `index_files.rs` keeps the bound, and requires exact answers beyond it |
| `bcf4f0ba` deletes the expected failure `index_of_hot_pages_fits_the_sizing_rule` | A narrower promise. The bytes for each change did not fall: the manual now gives up to 90 in files. `hot_pages_and_wide_discards_stay_within_the_memory_bound` bounds the memory for that load, and no test checks the 90 |
| `bcf4f0ba` caps the index's share of a log node's allowed growth in `porthold bench` | Stricter |
| `914a872e` moves two `capped_` scripts to `fixed` | Stricter. Their text is unchanged |
| `6a3aa856` and `78ef322f` read through `PageRead` in the store's tests, and move `leaves_half_of_the_disk_to_demand_reads` | Stricter. Each version is also read as a fragment, and the moved test expects the same counts |
| `34b422f2` passes a frame count to `spends_its_budget_on_any_page_and_more_only_on_hot_ones` | As strict. It gives the table its earlier size |
| `f6e46abf`, `21718c11`, `1feac0c8`, `5486f998` and `40bbfaa3` change no existing test | The fix of `40bbfaa3` [was incomplete](../bugs/backups/replica-answers-from-before-import.md#two-more-forms) |
| `c3c68338` ports scripts to one fixture | As strict. Each keeps its trigger, the timeouts of its verdict, and the verdict. `import_into_empty_directory` now also checks its commit. The scripts that mount over `/etc` or `/sys`, or shape `lo`, no longer create their own namespaces, so run them only with `tests/bugs/run` |
| `c3c68338` keeps only the raw form of `import_times_out_before_truncation` | As strict for raw pages. A backup has only the unit test `append_waits_for_a_full_log_beyond_log_retention` |
| `c3c68338` deletes the other scripts of `manual` | No loss for CI, which never ran them. See below |

Ten deleted scripts were compared with the test that their journal entry names.

| Scripts | Verdict |
|---|---|
| `changed_since_pays_twice`, `chain_resend_confirms_lost_commit`, `refused_commit_corrupts_database`, `old_backup_future_id_pays_twice` | As strict: the same trigger and result |
| `forked_workers_share_epoch`, `transient_read_error_discards_shard`, `steady_load_exceeds_documented_disk`, `commit_window_refuses_steady_load` | The test checks the cause, and not the outcome on real processes. Another cause of the same symptom would pass |
| `rebuild_copies_lost_history`, `wrong_shard_connection_gives_err` | The test checks that the wrong source is refused. It does not check that the node then recovers from the right one, as the script did |

The entries of `blob_close_loses_fts_commit` and `refusal_rolls_back_returning` name tests that [the rewrite of SQLite's commit timing](sqlite-commit-timing.md) has since replaced.

## Review of `dcb2bcd4`

The reviewer wrote none of it. Nobody else has checked the two restorations.

| Edit | Verdict |
|---|---|
| `proxied_copy_commits_to_original` and `two_address_copy_commits_to_original` stop at the named refusal | **Weaker, and restored.** They resent for 3 s instead of 60, but no refusal is final. A file without an incarnation is refused with the same word before its caller adopts addresses and is served. They resend for 60 s again, and keep the new requirement that the last reply names the refusal |
| `starting_copy_commits_to_original` starts the copy after 4 s, not 1 | Stricter, by reading. After 1 s the copy could answer within the probe's timeout of 2 s, so the script missed the branch that takes a silent log for the open one. Without that branch, both delays end in the same comparison of leaders |
| `refuses_bad_input_and_then_marks_no_directory` reads the manifest again | Necessary, since `new-incarnation` now marks that disk. **Weaker, and restored:** it then compared no unmarked disk. It compares all three, and requires that `new-incarnation` changes only one |

Reading the product's changes found no new loss or wrong answer. `new-incarnation` changes the file before its disk, so a crash between them leaves a node that `mark-restored`
refuses, and an empty or a current disk of that node leaves the restore without its third mark. One lead was not run: a served caller without an incarnation whose restore
differs from the node's still passes by its addresses. Only its position then stops it, so the limit for a starting process also applies to one that has seen nothing since the copy was taken.

## Review of the test edits in `076b8dd2`, `5807cded` and `62683348`

The reviewer wrote none of them. A verdict is from reading, unless it names a run.

| Edit | Verdict |
|---|---|
| `evicted_since_id_runs_again` fills the budget and moves to `fixed` | Stricter. It also requires the first LSN, a forgotten UUIDv7's outcome and the budget's refusal |
| `old_mixed_case_uuid_keeps_outcome` replaces `old_mixed_case_uuid_runs_again` | **Weaker, on purpose:** it is the old control. The other spelling [has no fix](../bugs/commit-ids/old-mixed-case-uuid-runs-again.md), and the changelog says so |
| `send_filler` puts its LSN in the id | As strict. The one script that needs a full budget now fills it itself |
| `archive_that_exceeds_its_budget_evicts_no_id` replaces the test of eviction; `check_searches` requires ids with `SINCE` | Stricter |
| `upgrade_archives_the_since_ids_of_the_recent_files` rewrites the archive, and searches the undated ids | As strict. Its two ids with `SINCE` remain, and each node's count is exact |
| The tests of a full budget refuse a new id with `SINCE`; `since_refuses_a_retry_older_than_the_remembered_ids` expires a new id | As strict for the new contract. A resend must now get its outcome |
| Tests of `EXPIRED` set `dated_id_limit`; `resend_settles_a_forgotten_uuid` must pass | As strict, with the same assertions; and stricter |
| Two tests of old pins are replaced | As strict. The expiry is still checked within 6 s and across a failover, now with every clock ahead |
| The simulation's checker accepts `EXPIRED` for an old LSN in an id | Stricter. It rejects `EXPIRED` for any outcome that the log must keep |
| `forgotten_ids.py` and `backed_up_ids.py` expect an old UUIDv7's outcome | Stricter. Both ran and passed, with 18 and 42 checks |
| `RestoreTest` is new | It can fail. It ran with both of 0.4.0's payment examples, and with only the Node one: each time the payment of the lost session succeeded |
| `untagged_backlog_commits_late` moves to `fixed`; `untagged_backlog_persists` measures capacity with a long `TIMEOUT` | As strict. But no test had a bulk load of commits with many operations, which [was refused](../bugs/clients/untagged-backlog-persists.md) |

## Review of the test edits in `4ba59177` and `9b162538`

The reviewer wrote none of them. The verdicts are from reading.

| Edit | Verdict |
|---|---|
| `commit_until_refused` resends for 60 s | Stricter. It keeps the named refusal, and restores the original duration |
| `refuses_bad_input_and_then_marks_no_directory` compares three manifests | Stricter |
| `copy_page_disk_fails_original` is rewritten and moves to `fixed` | As strict. It watches the log for 2 s instead of 5, but only after the page node has reported the foreign directory, and it then requires two commits and their balance |
| `sheds_a_pipeline_without_timeouts_only_if_it_is_served_slowly` has a fourth case | Stricter. The three old cases are unchanged |

## Review of the test edits in `6efaaeb6`

The reviewer wrote none of them. The verdicts are from reading.

| Edit | Verdict |
|---|---|
| `untraced_busy_write_undoes_later_writes` moves to `fixed`, with 48 cases | Stricter. The old case remains, with exact rows instead of a count. A refusal is accepted only for an untraced write to a temporary table before the lock, and its retry must succeed |
| `rolled_back_write_changes_cache` also runs with default settings | Stricter. The run with `autocommit_returning=1` and its assertions are unchanged, and the close must succeed |
| `no_write_waits_for_the_cursor_of_an_incremental_vacuum` is new | It only adds assertions: another connection must see each write and the vacuum while the cursor is open |

## `marked_copy_disk_stops_original` starts the copy's disk first

Its form for 0.4.0's files, the expected failure `old_copy_disk_stops_original`, passed once in CI, and in none of 32 later runs. The script started all nodes
together. If the node with the copy's disk answers late, the other two recover by their restart records and never see that disk: with that node 1 s late, 4 of 4 runs
missed the trigger. The script now waits until that node is recovering before it starts the others. Its assertions and limits are unchanged. The old form then failed as
expected in 24 of 24 runs, the fixed form passed 8 of 8, and both controls passed.

A reviewer who did not write it found that edit as strict, by reading. The assertion that `2c6c8ac8` removed from `locates_every_field_in_the_linked_sqlite`
is still enforced by the test's `unwrap`. That review also found the nested `xBegin` overflow in the known issues, which reserving `(count + 3).next_multiple_of(5)` elements would cover.

## Review of the test edits from `c9c73240` to `9860b9fc`

The reviewer wrote none of them. The verdicts are from reading, except for the first three, which were [run](../leads/tester-serving-path.md).

| Edit | Verdict |
|---|---|
| `candidate_with_a_full_cache_loads_the_pages_that_the_primary_reuses` sets `peer_reads=false` | Weaker, and restored. It hid a bug: the primary demoted its reused pages when a replica became ready |
| The malformed tagged replies no longer include a length of 2^32 | Weaker, and restored with the parser's check. Nested arrays now parse, and `rejects_a_reply_that_does_not_answer_the_request` requires their refusal |
| The slow connection of the rotation's test takes 900 us instead of 300 | Weaker. A link now leaves a connection only at twice the mean delay, [by design](serving-path.md), so 300 and 400 fail. It is now 500 |
| `cold_replica_loads_its_own_list_or_else_that_of_a_warm_peer` sets `peer_reads=false` | As strict for that setting. With peer reads a replica loads few pages of other owners, which `prewarm_loads_few_pages_that_other_replicas_own` checks |
| `holds_commits_for_the_interval_until_a_read_awaits_them` becomes two tests | As strict for the new contract, in which demand has an expiry instead of an LSN. Its four properties remain: commits are held, a waiting read releases them, demand may precede the commit, and holding resumes |
| `a_polled_socket_returns_input_without_an_event_and_signals_it_again_afterwards` is deleted | Obsolete with `set_polled`. The pacer that replaces it has two tests |
| The client's mock, its test of wrong replies and the `tagged_reply` fuzz target use packed replies | As strict. All five wrong replies remain, beside two new ones |
| The checksum's test follows a running hash | Stricter. It covers the incremental update |
| `tables_keep_the_marker_and_yield_their_space_to_the_frames` expects a constant file length | As strict. A refused table is now a hole, and must read as zeros where it had data |
| The thread counts of replicas are tested with `peer_reads=false` | As strict. A new test has the default |
| `max_arguments` rises by 2; the error for `FORMAT`, a row of `top`, a copy source's name and two TLS getters change | As strict. Each still compares an exact value |
| The descriptor budget includes peer connections; chaos must draw `stop` and `replace`; a read-only token is also refused peer reads; loom has five more scenarios; `xBegin` also writes a virtual table | Stricter |
| `scattered-steps.toml` uses peer reads instead of `route_each_step` | It has no limit of its own. Its earlier figures need `--set route_each_step=true --set peer_reads=false` |
| `replacement.toml` no longer reserves one core for each replica | It has no limit of its own, but its replicas have more CPU time than in its earlier figures |
| The tests of peer reads expect a hedge delay of 5 ms, and a longest wait of 20 of those instead of 32 | As strict. They follow the new constants, and still compare exact durations |
| `follow_link` asserts only in unit tests that a link is in range | As strict for loom's scenarios, which check that ordering. Elsewhere such a link is now a miss instead of a panic, as attached readers need |
| `asks_no_peer_when_peer_reads_is_off` expects no owner instead of waiting for three; the test of hot list chunks moves | As strict. Both fetch counts remain, and so do the four lengths |

The reviewer's own edits only add cases, to `returning_commits_as_on_local_file.py` and `unobserved_transaction_loses_writes.py`.

## Review of the SQLite test edits from `c48d2623` to `2c7e343f`

The reviewer wrote none of them. The verdicts are from reading. No test was deleted.

| Edit | Verdict |
|---|---|
| `commit_is_invisible_and_unacknowledged_until_durable` no longer expects `SQLITE_BUSY` during a commit | Obsolete: group commit passes the lock on. Both of its other assertions remain, and `waits_for_the_busy_timeout_and_keeps_it` expects that code while the lock is held |
| In `next_write_builds_on_a_commit_whose_outcome_was_unknown`, the second write has `AND balance = 100`, and fails with `SQLITE_IOERR_WRITE` | As strict. It matches a row only if it ignores the pending commit, and the final total is still exact |
| `scan_of_an_old_snapshot_fetches_pages_concurrently` holds fetches of any priority, turns readahead off, and waits for three instead of two | As strict. A page has at most two fetches, so two pages are in flight, and only SQLite's prefetch can have asked for them |
| `prefetches_delay_point_queries.py` and `stopped_reader_gets_sigbus.py` move to `fixed/` | Stricter. Their limits are the same, and the second also requires a hit afterwards |
| The fixtures and `differential.rs` export functions, and take a new option | No check changes |

## Review of the test edits for metrics, rotation, upgrades and io_uring

The commits are `9b66039f`, `94b3449a`, `cbea846e`, `29c3e61a`, `cd14aeea` and `894d0f35`. The reviewer wrote none of them. The verdicts are from reading.

| Edit | Verdict |
|---|---|
| `reads_any_range_and_reports_the_end_of_the_file_with_and_without_a_ring` turns the ring off with the setting | Weaker, and restored. Had the setting been ignored, both readers would have used a ring. The test now asserts that one has none |
| `transfers_nothing_on_a_socket_that_would_block_or_is_closed` does the same | As strict. It expects 0 bytes with the setting off. As before, it passes where io_uring is unavailable |
| `lifecycle.rs` looks for rows of `top` instead of any text | As strict. The first line now names the log's leader, and must |
| `top_counts_no_refused_commit` skips to the line `NAME` | As strict. Without that line it panics, and both rates are still compared |
| `both_ends_choose_the_newest_common_version` expects the oldest | As strict for the [new contract](rolling-upgrades.md). It still covers every pair of ranges |
| `serves_nothing_before_authentication` adds two commands; `versions.rs` adds `cluster_version`; `monitoring.rs` uses TLS | Stricter |
| `peer_reads.rs` reads `peer_injected_delay_p50_seconds`; fixtures collect into a `Registry` | As strict. A missing metric still fails, and the limit is unchanged |
| `top`'s test of a small cache uses miss ratios of 30 and 28% instead of 10 and 9% | Stricter, with a new case at 99% |
| The round trips of peer messages add `is_backlogged` and `Overloaded` | As strict. `is_backlogged` always equals `is_acknowledgement` there, and `PeerRequestHeader` has no round trip of its own |

## Review of the test edits for peer reads, routing and the serving path, from `c48d2623` to `3da136c0`

The reviewer wrote none of them. The verdicts are from reading, and the [runs](../leads/tester-packing.md) are recorded separately.

| Edit | Verdict |
|---|---|
| `slow_fetch_of_a_responsive_owner_is_not_repeated_but_an_endless_one_is` becomes `fetches_are_not_repeated_while_the_page_service_is_slow_for_every_replica` | Weaker in one case, by design: a fetch that is slow only at the owner is now repeated after two hedge delays, as `docs/guide/fleet-cache.md` says. The new test counts every fetch of 99 concurrent reads, but has none in which the reader has no slow fetch of its own. The endless fetch moved to the test in the next row, with 2 hedge delays instead of 20 |
| `owner_that_has_not_yet_detected_a_partition_delays_only_one_read` is no longer expected to fail | Stricter. It has 100 reads instead of 5, exact durations, a hit and the recovery. Its line in the known issues had stayed, and is removed |
| An owner that pauses during its fetch costs two hedge delays instead of three | Stricter. It still compares an exact duration |
| The peers' fixture gains `has_readahead` and `is_backlogged` | No check changes. Both default to the earlier behavior |
| The test of `should_move` moves to `placement_tests.rs`; one `assert_eq!` of `list_interrupted_cpus` becomes `is_empty` | As strict |
| The harness gives a query a key only with `affinity` | As strict. Only `keyless` queries take the new branch |
| `replica_cores` avoids the core that gets the disk's interrupts | No check changes, but a comparison in which each release runs its own harness credits that [4%](serving-path-packets.md) to the product |
| The test of a turn that would queue keeps one connection for 10 batches instead of 100 | As strict for the new contract, in which every turn ends after 16. Its check of the queueing batch is the same |

## Review of the remaining test edits for the write lock, the SSD tier, the lease and rotation

The commits are `703dcf31`, `ed7eedc0`, `985f3016`, `dcd6ccb0`, `183ccd3d`, `66fbf946`, `fcde52e9` and `c7066c49`. The reviewer wrote none of them. The verdicts are from reading.

| Edit | Verdict |
|---|---|
| The simulation draws `has_write_lock` in 25% of runs and `has_ssd` in 20% | No check is relaxed, and 11 more events are required. Each new draw changes the run that a seed produces, so a seed recorded earlier reproduces only at its own commit. Locked commits replace some ordinary ones in those runs |
| `stop_node` sets the stopped node's `refusal_probability` to 0 | As strict. The node has already left the checker, and a restart creates new links with the run's conditions. It only keeps destructors from drawing random numbers in an order that the seed does not fix |
| After a restore, the checker does not resend commits made under the write lock | As strict. It filters only their ids, and no client resends them |
| The simulated SSD tier folds patches only where records are patches | As strict. The counting redo's records are not patches |
| `successor_does_not_wait_…` in `lease.rs` becomes `successor_skips_the_long_wait_…` | As strict. Its body and limit are the same. The new test checks the 50 ms wait, but not that the holder's lease has ended by then |
| `stopped_reader.c` reads once more, and requires a hit | Stricter. It still does not compare the bytes of the interrupted read |
| `commands/rotation.rs` requires a step to remove a temporary file | Stricter. The test keeps the file's handle, so only the command can have removed it |
| `disk/reader.rs` requires that a reader with io_uring off has no ring | Stricter. It cannot fail where io_uring is unavailable |
| `rolling_upgrade.py` makes one node fail in `finalize` | Stricter. It requires a failure with "do not roll back", and every earlier check remains. The successful `finalize` is now a retry, so this script no longer covers a first attempt that succeeds |

## Changes for 0.6.0

Reviewers who had written none of these changes compared each with its earlier form.

| Test | Verdict | Result |
|---|---|---|
| `rebuild_exceeds_documented_disk`, whose set-up waited for two collection cycles to coincide | As strict. It passed 10 of 10 runs beside other load | Replaced |
| Four scripts that could pass beside their bug | Stricter | Kept |
| An open script that may miss its trigger accepted any `AssertionError` | Weaker | Only its own assertions count, two deterministic scripts lost the exemption, and a miss is reported as skipped |
| The `old_*copy*` scripts convert their cluster first | Weaker: no test had a 0.5.0 caller without an incarnation, which hid a regression | The log refuses that caller, with a test |
| `suspended_machine_reads_stale` was overwritten | Weaker | The old script is back as `suspended_embedded_compute_reads_stale` |
| The TLS flood of `unread_replies_exhaust_compute_memory` fell to 1,500 connections | Weaker | 4,000 again |
| Both floods compare peak resident memory with the manual's rule | They miss the kernel's buffers | Open: no test uses a memory cgroup |
| `slow_leader_disk_stalls_commits` and `bulk_load_stops_horizon` are manual | The first has only a unit test of its timer in CI, and the second never checks its pin's delay | Open |

The fixes together cost the main job nothing measurable. In three alternating runs of `porthold bench --set interface=client` on 24 cores, beside a build, a query took
110, 113 and 113 us of the replica's CPU with 0.5.0, and 108, 117 and 106 us with `5eccf6a5`. Commit p99 was 7.4, 13.3 and 7.3 ms, against 33.4, 10.6 and 7.0.
