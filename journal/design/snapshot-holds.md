# A long read holds its snapshot through the log's status calls

## The problem

Under writes, a SQLite report or a backup failed with "disk I/O error" once it outlasted `retention`. Pins did not help: only the
primary makes one, with the read-write token, and an embedded primary has no port on which to ask.

## Options

| Option | Outcome |
|---|---|
| A pin for each long read, forwarded by the node | Not built. It needs a primary with a port, and the read-write token. Each renewal is a log record that lists all pins, of which there are at most 1,024 |
| One pin for each node, for its oldest reader | Not built. Embedded replicas and `porthold export` under an embedded primary still have no way to ask |
| A larger `retention` | The page nodes keep an hour of versions even while nobody reads them |
| Renew at each page read | Not built. A cursor that is idle between steps reads nothing |
| A hold in the memory of the log's leader | Chosen |

## The design

Every compute and tool can already ask the log for its status, with either token. The request now has `held_lsn`. The leader keeps the
minimum of the last `retention` in at most 18 entries, with no ids, so readers cannot exhaust anything and there is nothing to release.
The reply has that minimum, and the primary keeps the horizon at or below it.

- **The limit is the log's.** It raises the minimum to a commit that is `max_snapshot_age` old, by a clock whose running time is saved in the
  manifest. A clock in the primary would start again with each process, so frequent restarts would lift the limit.
- **A hold is not durable.** Losing one gives `TOOOLD`, never another page. A new primary reads the holds from the leader.
- **Holds outlive the leader.** Its heartbeats carry the entries with their remaining times, and every node saves them in its manifest. That time passes only on a leader,
  so neither an outage shortens a hold nor frequent elections renew one. A new leader that held its whole horizon for one period would stop collection under frequent restarts.
  For leaders of 0.5.0, the primary also keeps the old leader's minimum for one more period.
- **A short read pays two stores,** to its connection's slot. A thread scans the slots every 250 ms, and holds only an LSN that it has seen twice.
  It exits with the last connection, and a forked child starts its own. So `retention` must be over about 1 s.
- **An expired read must not hide the others.** The thread holds the oldest LSN that is not `TOOOLD`.

## Evidence

`test_node.py` has the old script's report and backup with `retention=2s`, idle readers on both backends, a cold restart of the node, a killed
reader and the limit.

One run with the default settings lasted 602 s, on a busy 32-core machine. Two cursors, one on each backend, read 60,000 rows at 100 a second with caches of 16 MiB,
under 39,505 commits. Each log node was restarted once, and the replica once with an empty cache. Both sums were those of the snapshot.
