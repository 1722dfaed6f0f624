# SIGPIPE in a host

Rust programs ignore `SIGPIPE`, so no node ever showed this. A C host such as the `sqlite3` shell does not. The
standard library sends with `MSG_NOSIGNAL`, but its vectored write is `writev`, which TLS and HTTP/2 use.

| Option | Why not |
|---|---|
| Ignore the signal when the library loads | It changes the host's own behavior, and that of its children |
| Block it in the library's threads | `ClusterHandle::open` runs on the host's runtime |
| Turn vectored writes off | A copy or a system call more for each frame |
| **`sendmsg` with `MSG_NOSIGNAL`, below TLS** | Chosen. The count of system calls is the same |

The only other write to a descriptor that the library does not own is the refusal that the extension prints to
standard error. It blocks the signal in its thread for that write, and consumes it.

Killing nodes with `SIGKILL` did not reproduce the fault in 4 restarts with 8 shells, nor in 16 when they were stopped
first so that they died with unread data. With `SIGTERM` in alternate restarts,
`test_hosts_survive_restarts_of_a_cluster_with_tls` failed in 6 runs of 6 on 23d1ca3, with a shell's status of
-13. The two other tests fail there every time: a vectored write to a closed socket raises the signal, and so
does a refusal printed to a closed pipe.
