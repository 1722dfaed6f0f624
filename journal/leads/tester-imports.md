# The imports' tester

The subject was the fixes to imports, the Rust client, candidates and session tokens, from `1fec250` to `3df4e64`. The find is
[an import on older log nodes](../bugs/backups/import-on-older-log-loses-commit.md).

## What held, on real processes

| Test | Result |
|---|---|
| Tagged and pipelined requests with one shared token on three computes, with pauses, isolation, promotions, a killed log leader and page outages past `retention` | 578,102 reads matched the commits. No `TOOOLD`, no `LATEST` or `MIN` read went backwards, and 37,952 acknowledged ids kept their LSN |
| A Rust client during 6 moves, 3 kills, 2 pauses and 2 promotions | All 54,395 calls succeeded |
| Three imports at once | Exactly one succeeded, with the right data, in 24 of 24 runs |
| A commit that races with an import | Never both, in 47 runs |
| A promotion, restart, failover or log election during an import | The right data in 9 of 9 runs |
| Candidacy turned on and off by `SIGHUP`, with truncated files between | 4 of 4 takeovers, each within 0.4 s |
| A backlog of commits, or large reads, on a link of 2 Mbit/s | No call with a timeout of 30 s timed out |
| One of a client's 16 connections drops every packet | Failures end within 8 s, as before the fixes |

## Leads

- If the primary dies after an import's check, the command takes 60 s, although a candidate serves within 1 s (3 of 3 runs, and before the fixes). `restore_primary` retries the dead node first.
- `MIN 0 SESSION token` waits for the token on a lagging replica, but answers at the LSN from before that wait: 298 of 115,632 replies were below the token. `MIN 0` allows that.
- 400 concurrent page reads on a link of 2 Mbit/s got `OVERLOADED` in 1 of 6 runs, and in 1 of 7 before the fixes.
- During the upload of a large commit to the only compute, reads fail with `no compute is reachable`, as before the fixes.
- Not run: imports of version 1 backups, and pins of 0.1.0 or 0.2.0.
