# The tester of marks

The subject was `24805b6`, `ed19870` and `3dcfebf`. Found: [a restore of mixed disks](../bugs/restores/mixed-restores-diverge-log.md), a damaged disk of an earlier restore that
[forgets ids](../bugs/restores/damaged-restore-disk-forgets-ids.md) or [stops the log](../bugs/restores/damaged-restore-disk-stops-log.md), [a disk of a marked copy](../bugs/restores/marked-copy-disk-stops-original.md) and
[a node with two proxies](../bugs/restores/partly-proxied-node-is-refused.md). The last is a regression. The first three also occur before those commits, where the fourth was not run.

## What held, on real processes

Four clusters had data of 0.3.0 or of an earlier 0.4.0 build, with and without a marked restore. Each was upgraded with one log node down, and every node had its own proxies for the log.
Then came 44 faults in all: a wiped or damaged log disk, with the others running or restarted, a restart with one log node down, and new marks. Every node became ready,
and a replica's balance matched after each fault and resend.

## Leads

- Seen once, and documented: after a marked restore, a process behind proxies does not start while it reaches only one log node.
- Read only: a damaged disk from another start of the same marked disks has the current marks and no `restore`, so equal terms may let it keep its own entries.
- Read only: `has_observed_positions` uses the committed log, which a recovering node may not know. A proxied page node that reaches only that node could not report.
- Read only: Raft messages gained `restore` within protocol version 6, so a restored log cannot mix builds from before and after `24805b6`.
- Not run: moved nodes, SQLite and embedded computes, TLS, and faults under load.
