# The tester of dated ids, affinity and pipelines

The subject was `dcb2bcd4`, on real processes and a busy machine. No acknowledged commit was lost, and no answer was wrong.
Found and fixed: [a bulk load of commits with many operations was refused in part](../bugs/clients/untagged-backlog-persists.md).

## What held

**Ids with an LSN.** Each of 22 spellings got one outcome or `ERR`. A leading zero, or another letter case of the prefix or the suffix, makes another id.
In two runs, four clients resent 2,990 such ids and UUIDv7 ids across pauses and kills of the primary and kills of the log leader. Each applied once, and kept its
LSN after an import. After a restore and after an import, a kept id returned its LSN, a lost one ran once, and one with a lost LSN got `TOOOLD`.

**Forgotten ids and a full budget.** Undated ids filled a budget of 1 MiB, and 5.4 million dated commits followed. Payments and conflicts of each kind kept their outcomes
after a failover, after a log disk was rebuilt and another node killed, and after a restore. New undated ids got `OVERLOADED` each time, and new dated ones ran.

**Affinity.** 24 sessions ran 70,759 queries of four steps beside 23,286 commits, with `with_key` and `route_each_step`, at the session's token and at `LATEST`.
Replicas were paused, killed, isolated, lagged, added, removed and restarted cold. The primary was paused, and the log restarted. No query failed, changed its LSN or
went backwards, and each value equalled the number of acknowledged commits at its LSN. Only 8 took over 200 ms, during the log's restart.

**Bulk loads** through `redis-cli --pipe`, with small commits, whole pages and 256 KiB each. In every load, the counter equalled the commits that were not refused.

**`CLUSTER.WAIT`** refused bad arguments. With the exception below, it returned within 1.5 s in over 160 failovers.

## Leads

- Once, a candidate did not replace a paused primary for 9 s, and `CLUSTER.WAIT` timed out. The candidate and the log leader had both just restarted, and the load average was 138
  on 32 cores. The logs were not kept, and 160 more failovers of that sequence did not repeat it.
- A pipeline without `TIMEOUT` is still refused in part after a stall of 0.5 s, or below 8,000 operations a second, as the changelog says. A paused log leader takes 0.55 s to replace.
- Not tried: redis-py's pipelines, the client library on a full link, over 30 million dated ids, and `backed_up_ids.py` with an older source binary.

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
