# CI's time, and the bug scripts

`.ci/run` took 21 minutes on 32 cores, and every change waited for it. Its steps ran one after another, as did the 29 test binaries.
The bug scripts ran five at a time, in alphabetical order.

## Where the time goes

One profile at `aeea25cb`, on an idle 32-vCPU AMD EPYC machine with no cached build:

| Part | Wall time | Processor time |
|---|---|---|
| Release build, test build and linters, concurrently | 220 s | 5,800 s |
| 1,245 Rust tests in nextest, 28 at a time | 80 s | 1,020 s |
| 158 bug scripts, 20 at a time | 226 s, and 2,226 s added up | 1,530 s |
| Stock clients; SQLite hosts | 82 s; 58 s | |

Compiling is bound by the processor, and the rest mostly waits: apart from a build that two of them ran, the average script used half a core.

## Changes

The 21 minutes were not measured again, so a figure marked "estimated" is derived from the profile.

| Change | Before | After |
|---|---|---|
| Rust tests in nextest, with at most 16 that run clusters | At least 220 s, estimated from each binary's longest test | 69 s, for 1,306 tests |
| 16 bug scripts at a time, longest first | At least 445 s, estimated for five at a time | 216 s, for 164 scripts. The longest takes 189 s |
| Stock clients, SQLite hosts and doctests beside the bug scripts | Over 150 s | They end before the scripts |
| The scripts' Rust programs in the workspace | Two scripts took 94 and 89 s, and 400 s of processor time | 21 and 16 s |
| Linters with unoptimized dependencies and no incremental state | Clippy on the workspace took 977 s of processor time, on a loaded machine | 345 s. The whole step went from 220 to 195 s |
| One release build and one test build, instead of two each | Not measured alone | |

The whole run took 512 s on the idle machine. It was measured once, and one stock client test failed for an unrelated reason, which skipped half of a stage
that ends before the scripts. On a host that withheld a fifth of the processor time, the builds and linters took 276 s, before the linters' change.

The scripts' reservations add up to 170 s of the whole budget. Forty more of 25 s would raise that by about 60 s.

## Options that were rejected, by reasoning

- **`cargo test` beside the bug scripts.** It would keep the README's command free of nextest. But tests with timeouts would share a disk with scripts that fill it,
  and they [fail on a starved machine](../bugs/tests/tests-fail-without-processor-time.md). For that reason no build or linter runs beside a test either, except the doctests' and the hosts' small ones.
- **One core for each script.** The longest script would still take 189 s, and bursts would have no slack.
- **A second release build for `cargo run --release`.** It differs from the workspace's in two features of dependencies, one of which is Tokio's `test-util`, and so recompiles most crates.
  CI now runs the README's commands with the workspace's binary, and only type-checks the other configuration.

One wrong guess: Ruff was expected to skip `target/`, but does so only in a Git checkout. It reported 4,179 errors in installed packages.

## One cluster fixture

Twelve Python files defined a cluster class, eight of them in `tests/bugs`. Those now use `support/cluster.py`, which gained a mode for `porthold up`.
The others differ in purpose: the independent checker shares no code with other tests by design, the overload benchmark manages cgroups, and the SQLite hosts run without root on a test build.

## Bug scripts that CI never ran

`tests/bugs/manual` had 151 scripts. The journal entry of each names its tests.

- Three were the only test of their bug or of a part of it, and moved to `fixed`: `hot_pages_time_out_under_lag`, `replies_lost_at_shutdown`,
  and the raw case of `import_times_out_before_truncation`.
- Ten stayed, for open bugs and for those that were being fixed.
- The other 138 were deleted, with ten Rust programs that only they built. Each has a Rust test or a script in `fixed`.
  Journal entries still name them, and commit `a8ddc913` has them.
