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

## Bug scripts that CI never ran

`tests/bugs/manual` had 151 scripts. The journal entry of each names its tests.

- Three were the only test of their bug or of a part of it, and moved to `fixed`: `hot_pages_time_out_under_lag`, `replies_lost_at_shutdown`,
  and the raw case of `import_times_out_before_truncation`.
- Ten stayed, for open bugs.
- The other 138 were deleted, with ten Rust programs that only they built. Each has a Rust test or a script in `fixed`.
  Journal entries still name them, and commit `a8ddc913` has them.
