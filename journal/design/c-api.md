# The C API

Engines with a process for each connection are written in C, and could reach a cached page only over a socket, in 20 us. `libporthold` wraps
`porthold_local::Reader`. These choices were made by reasoning, and the rejected ones were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Header and installation | cbindgen as a test's library, and a `Makefile` of `install` commands | cargo-c, which does both. Debian 12's predates this Rust edition, and building it, and then the library again in its own directory, would not fit a minute of CI |
| A snapshot and a session | Plain `uint64_t` values | Handles, which an engine would have to free after a `longjmp`, and could not keep in its shared memory |
| A call without a session | The reader's own, so that the shortest program reads its own commits | No session |
| An operation that cannot be added to a commit | Sending fails with the same error | Only that call fails. A caller that ignores the status would commit half of a payment |
| A position | An integer that is checked | A Rust `enum`, for which any other value is undefined behavior |
| A panic | `PORTHOLD_INTERNAL`, for that and every later call on the reader. The panic hook is silenced, since printing to a closed pipe raises `SIGPIPE` | Aborting the engine |

The C tests take about 5 s, after the workspace's release build.

## The cost of a hit

The goal was at most 1.3 times a hit from Rust in the cache's own process, and a whole page no slower than `pread` from the kernel's page cache, with 512 processes attached.
`experiments/attached-hits/run` gave these ns of CPU time for each read, on 4 cores of an Intel Xeon VM whose load average was over 150. They need repeating on a quiet machine.
The checksums of the bytes agreed. The first run ended at its time limit, before the part with 512 active.

| Read | Active | Rust | C | C / Rust | `pread` |
|---|---|---|---|---|---|
| 120 bytes, from 256 pages | 1 | 18.0, 15.9, 22.1 | 30.8, 25.8, 31.1 | 1.71, 1.62, 1.41 | |
| | 512 | 16.4, 21.4 | 25.0, 29.8 | 1.52, 1.39 | |
| 120 bytes, from 1 GiB | 1 | 129, 142, 168 | 182, 172, 181 | 1.41, 1.21, 1.08 | |
| | 512 | 136, 143 | 154, 159 | 1.13, 1.11 | |
| A page, from 1 GiB | 1 | 751, 779, 909 | 876, 916, 973 | 1.17, 1.18, 1.07 | 1,819, 1,886, 1,922 |
| | 512 | 770, 856 | 907, 948 | 1.18, 1.11 | 1,896, 1,837 |

A whole page takes half the time of `pread`. The ratio misses its goal for pages in the processor's cache, by a constant 8 to 13 ns, and did in one run from 1 GiB. That time has not been
profiled. Rust inlines the hit into its loop, while C pays for a call through the PLT with seven arguments, their checks, and an attached reader's checks of the owner and the horizon.
