# Recent changes of the log client, subscriptions and the writer queue

**Found** at 5816b64: [a refused commit in a WAL file](../bugs/sqlite/refused-commit-keeps-wal-changes.md), [a deposed primary](../bugs/compute/large-commit-loses-primary-role.md)
and [a replica on a slow node](../bugs/log-service/replica-waits-for-next-trial.md).

## What held, in one run each on a busy machine

| Change | Test |
|---|---|
| 5929775, 5816b64, f805e66 | 35 cold replicas behind proxies, at round trips of 0 to 950 ms, were ready within 5.5 s and read the right value: 21 with up to two log nodes cut, and 14 with up to one after a marked restore |
| The same | 10 SQLite primaries behind proxies, at up to 650 ms, opened and committed. 12 further opens that timed out left no more descriptors than the first 12 |
| 37811fe | Its two scripts pass. A commit of 24 MB through a follower kept the role in 5 of 5 runs |
| 32550cd | 140 queued transactions: seven uses of `main`, five other databases, plain and FTS5 tables, with the log running and paused. No failed one kept a change in the other database |
| Plain connections | 96 commits beside temporary and in-memory databases, under 10 pragmas, half of them with the log paused. 24 with `vfs=memdb` were refused as writes to two databases |
| b6a09c5 | `Duration::MAX` in discovery, three open modes and a queue. Four page counts, and a replica with a smaller one than its primary |
| 807e9a1 | Ten runs with nested, relative, linked and invalid paths |
| All | `history_load.py --profile log --seed 5816 --duration 60`: 59 faults, 69,911 successful commit replies, no violation |

## Leads

- Seen: after a marked restore, a replica behind proxies that reaches one log node does not start, in 7 of 7 runs. That follows the documented rule.
- Seen: at a round trip of 650 ms, a SQLite primary behind proxies opens in about 10 s, which is the default `timeout_ms`.
- Seen once: a primary lost its role as a commit of 24 MB ended, after six cuts from the log's leader, with no reconnection logged in the last 11 s.
- A single pause of the leader can depose a primary whose link is full. The old call stays open during `replace_call`, and may delay the new one.
- Not run: the restore's query over TLS or beside a running copy, slow links to page nodes and relays, and an unreadable parent of the credentials.
