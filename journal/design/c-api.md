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
