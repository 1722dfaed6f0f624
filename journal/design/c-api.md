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

A whole page took half the time of `pread`. The ratio missed its goal for pages in the processor's cache, by a constant 8 to 13 ns, and did in one run from 1 GiB.

## Shortening the hit

A hit of 120 bytes was single-stepped from the entry of `porthold_read_page` to its return, `memcpy` included. Each build of the library was also loaded into one process and timed
in 2,000 alternating rounds of 10,000 hits from 256 pages. The table has each build's fastest round, since the load average was about 90. Each row includes the kept rows above it.

| Change | Instructions | ns | Kept |
|---|---|---|---|
| None | 184 | 17.1 | |
| A miss, and reloading the visible LSN, are cold functions | 176 | 16.9 | Yes |
| The view holds its `AttachedCache` without a second `Arc`, and the check after the copy starts from the table | 172 | 16.1 | Yes |
| A checked addition for the slice's end, and a branch for each condition of `is_readable` | 171 | 16.0 | Yes |
| The first attempt loads only `page_lsn` of the version, and the retry loop is cold | 169 | 15.7 | No. It changes the node's own hit, for 0.3 ns |
| A valid output is recognized before an empty one | 169 | 16.0 | Yes |

The guess that the C layer was the cost was mostly wrong. `catch_unwind` adds no instruction to a hit, and a hit touches no thread-local. What C still pays and an inlined Rust loop does not:
about 15 instructions to save and restore registers, 12 to check and move arguments, the caller's seven arguments and PLT jump, and about 15 for the published LSN, restores and the owner's death, which invariant 18 needs.
Testing once for the usage hints would save about 3 more, but loom's attached reader has no hints and would then never hit.

Three runs of `experiments/attached-hits/run` afterwards, at a load average of 80 to 130. The checksums agreed.

| Read | Active | Rust | C | C / Rust | `pread` |
|---|---|---|---|---|---|
| 120 bytes, from 256 pages | 1 | 23.8, 16.5, 20.6 | 22.3, 23.2, 23.2 | 0.94, 1.41, 1.13 | |
| | 512 | 17.7, 20.5, 22.2 | 22.4, 26.5, 25.6 | 1.27, 1.29, 1.15 | |
| 120 bytes, from 1 GiB | 1 | 173, 142, 149 | 177, 179, 167 | 1.02, 1.26, 1.12 | |
| | 512 | 134, 134, 135 | 146, 153, 157 | 1.09, 1.14, 1.16 | |
| A page, from 1 GiB | 1 | 924, 804, 856 | 805, 873, 919 | 0.87, 1.09, 1.07 | 1,855, 1,958, 2,027 |
| | 512 | 882, 1,101, 1,107 | 960, 1,030, 1,082 | 1.09, 0.94, 0.98 | 1,983, 1,972, 1,981 |

The changes save 6 to 8% of a hit. The rest of the difference from the first table is the machine: one build took from 16 to 27 ns, depending on its neighbors. So these runs do not show that the goal is met
for hot pages, and one of them misses it.
