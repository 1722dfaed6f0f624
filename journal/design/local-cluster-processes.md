# The processes of a local cluster

## Problem

`porthold up` and `porthold bench` start up to 50 processes. When either ends, by `SIGKILL` too, none may
remain. That includes a node that a later `porthold fault` command restarted, and a node that is paused and
so runs no code of its own. A fault must never signal a pid that the kernel has reused. A compute's shared
memory, up to 48 GB, must be freed as well.

## Options

Only the last was built. The others were rejected on these arguments, not on measurements.

| Option | Why not |
|---|---|
| Pid files, and a signal handler in `up` | `SIGKILL` runs no handler. A pid read from a file may have been reused by the time of `kill` |
| One process group, killed at exit | Nobody is left to kill it, and `fault start` in another session cannot join it |
| `PR_SET_PDEATHSIG` with `up` as the parent | A restarted node's parent is the `fault` command, which exits at once |
| Each node watches a pipe or lock that `up` holds | A paused node does not watch |
| A FIFO with `O_ASYNC` and `F_SETSIG` set to `SIGKILL` | Reaches paused nodes, but nothing then removes shared memory or a temporary directory |
| A cgroup or a PID namespace | Needs privileges or delegation that a fresh machine may not give |
| **A supervisor that is every node's parent** | Chosen |

The supervisor is one more process, in its own session, with a Unix socket in the cluster's directory.

- It signals only children that it has not reaped, and such a pid cannot be reused.
- Its standard input is a pipe from `up`. End of file, however `up` died, makes it stop the nodes and clean up.
  `--detach` writes one byte to the pipe, and only after the cluster serves, so an interrupted start leaves nothing.
- Each node sets `PR_SET_PDEATHSIG` to `SIGKILL`, which covers the death of the supervisor itself. That signal is
  tied to the thread that forked, so the supervisor spawns only from its main thread.
- Requests run one at a time, so a start cannot overlap a wipe or the exit.
- It learns that a node is paused from `waitid(WSTOPPED | WNOWAIT)` and keeps no flag, so `status` is right, and
  immediate, after a `kill -STOP` from a shell.
- A restarted node inherits the environment and affinity of `up`, not of the `fault` command.

The cost is that killing the supervisor kills the cluster, and leaves the shared memory until the next `down`.

## Ports

Port 0 gives ephemeral ports. A benchmark opens 21,000 client sockets from that range of 28,232, so one of
them would probably take a killed node's port. Ports are drawn from 10,000 to 32,767 instead. Probing and
closing leaves a gap in which another cluster can draw the same port: nine 46-node clusters have 15 expected
collisions. So each port stays reserved by a socket that is bound with `SO_REUSEADDR` and never listens. The
node can bind beside it, a client is refused while the node is down, and a probe without `SO_REUSEADDR` fails.

## Creation

Only `--create` lets a log node take an empty directory for a new database. A local cluster has a `creating`
marker until the log and page nodes first serve, and computes start only after it is gone. So an interrupted
creation holds no commit, and is wiped and repeated. `--create` on a directory with data is an error: a flag
left in a service file fails at the next restart, and does not wait for a lost disk to do harm.

## Isolation

`isolate` needs no firewall and no root. Every gRPC socket is wrapped so that reads and writes stay pending
while a flag is set, which costs one atomic load a call. Bytes are delayed and not dropped, as TCP across a
partition delays them, and HTTP/2 keepalive (1 s idle, 4 s to answer) ends the connection on both sides. Unlike
a real partition, the kernel still completes handshakes and delivers a close.

A paused node cannot answer its admin port, yet a schedule may pause it, heal it and resume it. The admin
server accepts half-closed connections, so the request waits in the socket and runs on resume.
