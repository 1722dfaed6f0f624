# The tester of dated ids, affinity and pipelines

The subject was `dcb2bcd4`, on real processes and a busy machine. No acknowledged commit was lost, and no answer was wrong.
Found and fixed: [a bulk load of commits with many operations was refused in part](../bugs/clients/untagged-backlog-persists.md).
The changed tests have [their own review](../design/changed-tests.md).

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
