# A stopped reader got `SIGBUS` on a full `/dev/shm`

**Found by** [the readers' tester](../../leads/tester-readers.md).

**Cause.** A reader copies a frame with no pin. If the node frees that frame meanwhile, the copy reads a hole, for which tmpfs allocates a page. With no space, the kernel raises `SIGBUS`.
It does the same if another program truncates the file.

| Option | Decision |
|---|---|
| A grace period before a hole is punched | Protects only running readers |
| Hazard pointers | A store in each hit and a slot for each thread of each forked child, which must outlive the node. One reader could clear another's slot, and truncation would remain |
| Restartable sequences | The copy and its checks would have to be assembly |
| **A handler of `SIGBUS`**, as Wayland compositors have for their clients' buffers | Chosen. It costs a hit nothing, and covers both causes |

**Fix.** The handler maps zeros over the reader's headers, and then over its images, so the interrupted copy fails its sequence check and every later read misses.
The reader's next request opens a new connection, and so maps the cache again. Any other `SIGBUS` goes to the previous handler.

**Cost.** The library no longer leaves every signal alone. A program that replaces the handler without chaining to it has the old behavior.

**Tests.** `stopped_reader_gets_sigbus`, and those of `memory/fault_guard.rs`.
