# Threads, signals and memory of a host process

**Problem.** Testers ended or hung processes with ordinary settings: a limit on threads, a signal mask, a crash handler, `pthread_cancel`, `mlockall` and a data limit.
Each thread and mapping had been created with no thought of the process around it. `porthold-core`'s `threads.rs` now has the rules for threads.

## Blocking work at a limit on threads

Tokio queues blocking work when no thread can start, but only if its pool has one. Otherwise it panics. An idle thread leaves after 10 s.

| Option | Decision |
|---|---|
| A pool of our own | A paused Tokio clock waits only for Tokio's pool, which tests rely on. A pool for the process would also break in a forked child |
| Catch the panic | The work is lost with it, and a node's hook aborts first |
| A task that submits empty work every few seconds | The thread still expires while the process is stopped |
| **No idle timeout** | Chosen where a pool stays small |
| **A blocking task that renews itself every 2 s** | Chosen for workers, whose pools reach hundreds of threads in a burst of disk reads. The renewal comes from the pool, so the pool is never empty |

The first thread must start with no panic too. Only `tokio::fs` reports that failure as an error, so an empty file write starts it.
The Rust client runs on its caller's runtime, whose pool is the caller's to configure.

## No mapping that cannot fault

| Option | Why not |
|---|---|
| A sealed `memfd` | It ends with its process, and the cache must outlive that. A file in `/dev/shm` takes no seals |
| System V shared memory | It has no descriptor to pass to another container |
| A file lease, to delay a truncation | The kernel grants none while the node has the file open for writing and readers have it open too |
| `pread` or `process_vm_readv` | A system call in each hit |

So the handler stays. It needs `SIGBUS` unblocked, and must be the installed handler. Only a system call shows either, so they are checked at each thread's first read and
at requests. A program that changes one later, and then faults in a hit before any request, still ends. That needs a truncation by another program, or a shrink on a full `/dev/shm`.

## A dead container's cache

Nothing but the reader can reach the old file, and it may only read it, so it must unmap it. An idle process runs code only on a thread or in a signal handler.
A signal would interrupt the host's system calls, and end it if the host had replaced the handler. So a thread does it, and only where the node has another `/dev/shm`.
Mapping the frames at the first read would help only a reader that never reads.

A forked child inherits the mapping and not the thread. Starting one in a `pthread_atfork` handler would break `unshare(CLONE_NEWUSER)` in every child.
`MADV_DONTFORK` would need a check for a fork in each hit. So such a handler replaces the frames with zeros, as a fault does, and the child maps them again with its first request.

## A revoked process's mapping

The kernel cannot take back one process's mapping of a file. So while the node writes to that file, a process that has mapped it sees the writes, whatever the library does.
The node would have to move its frames, their headers and its undo log to new files at each rotation. Its workers write the headers with no lock, so that move must stop all of
them, or restart the node with a new file and a cold cache. Neither is built. The library checks for a revocation in each read, and unmaps the cache once it is refused.

## Cost

On two cores of a busy machine, old and new alternating three times. A C hit of 8 bytes is the best of 400 batches, with LTO. The new build also reports its hits to the node.

| Processor time | Before | After |
|---|---|---|
| Hit, static library | 14.6, 14.8, 15.1 ns | 15.2, 15.7, 15.8 ns |
| Hit, shared library | 15.2, 15.5, 15.8 ns | 16.7, 26.2, 16.5 ns |
| SQL point query from Python, without and with `pthread_setcancelstate` | 4.61, 2.90, 2.63 us | 3.92, 2.76, 2.64 us |

The two system calls of a request were lost in the noise of its 7 to 29 us.
