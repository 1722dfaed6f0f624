# The tester of elections

This checked 1e06db9, 998aa11 and a6845d2 on real processes, at a load average of 80 to 250 on 32 cores.
It found [one bug](../bugs/compute/second-election-leaves-no-primary.md).

## What held

- **Roles.** A promoted replica kept its role beside a starting `primary` in 58 of 58 runs: all nodes restarted (5), computes before the log (5),
  the log down (5), its leader paused (5), the log cut off and restarted (16), and every link cut (22). With that replica down, `primary` took the role in 5 of 5. No commit was lost.
- **Divergence.** After a restore, 15 kinds of call on an embedded primary and on a replica gave `Diverged`. In open SQLite transactions, a query, a cursor,
  a commit, a backup, `serialize`, `porthold_token` and `porthold_wait` failed, and a new connection read the restored state.
- **Fetch window.** Under delays of 20 to 80 ms and of 1 to 200 ms, no read failed on six computes with 20 to 500 a second. On a limited page link, no commit failed in 6 runs.
  Their p90 was 66 to 235 ms, against 68 to 168 ms with an earlier build.
- **Rust client.** `client_link_collapse` passed 3 of 3 runs.

## Leads

- `commit_window_refuses_steady_load` failed 3 of 11 runs, and 2 of 9 with the earlier window. Run side by side, both failed at the same times, which suggests the machine's load. Repeat it, and the p90 above, on an idle machine.
- On a diverged compute, `cache().wait_for_lsn` returns `Ok` for a lost token. It does not claim to confirm one, but docs/embedding.md says that every call fails. [Fixed](../bugs/restores/wait-for-lsn-ignores-divergence.md).
- By the code, a compute that was shut down before a restore never learns of it, and still confirms a lost token.
- Jitter that starts suddenly was not tested, since the kernel had no `netem`.
