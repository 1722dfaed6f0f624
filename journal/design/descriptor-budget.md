# Budgeting file descriptors

## Problem

No port knew the process's open-file limit. The gRPC port had no bound at all, the client port allowed 10,000
connections under any limit, and the admin port stopped accepting at 1,024, which it then held for 60 s each.

Under `ulimit -n 4096`, on one machine with 32 cores:

| Load | 23d1ca3 | Now |
|---|---|---|
| 4,116 silent connections to `log-0`, and one commit | 4,080 descriptors open. The next manifest write got `EMFILE`, and the node stayed `failed` after the connections closed | 1,735 open, `/health` 200, `running` |
| 1,024 idle connections to an admin port, then `/health` | No answer in 5 s | 200 after 0.37 s |

Reading the code for the same mistake found more:

- The supervisor exited, with the whole cluster, on any `accept` error. It also read requests one at a time, so each
  silent connection blocked it for 5 s.
- A worker ran at most 1,024 TLS handshakes at a time, so peers queued behind silent connections even under a high limit.
- Every read stream held a timerfd beside its socket, even with no injected delay.
- A log node keeps every segment open. While a page copy is down the log grows by 1,200 segments an hour at full rate, so
  it would reach a limit of 4,096 with no connection at all, and could not load its segments after a restart either.
- The client port wrote its refusal in clear, so a TLS client saw only a failed handshake.
- The admin port read a request's body before it checked the token.

## Options

| Option | Verdict |
|---|---|
| A semaphore before `accept` | Protects the files, but silent connections then keep out peers until they time out. This is what the admin port did |
| Refuse at `accept` when full | The same, and it cannot tell a peer from a flood, or speak TLS |
| A short handshake timeout alone | A backlog of 4,096 drains one port's worth for each timeout. Peers wait many timeouts |
| Evict the oldest unauthenticated connection when full | Chosen, with a timeout as well |
| Evict from the address with the most connections | Stronger against one hostile host, but useless on loopback or behind a proxy. Not built |

One `Listener` does this for all four kinds of port. Only the meaning of "authenticated request" differs.

- **Minimum age, 100 ms.** Without one, a pool that reconnects at once evicts its own handshakes. With it, a backlog drains
  one port's worth every 100 ms, which is the 0.37 s above.
- **Refusal after the handshake.** An eighth of each port is never given to established connections, so a refusal is
  an ordinary reply: inside TLS, and to the first command, which is not executed.
- **Nodes before clients.** Leaked SQLite readers hold valid tokens, and could fill a log node's port. A node marks its calls with
  a header, which counts only with the read-write token, and clients get half of the port. The service's path would not do:
  computes and embedded clients make the same calls.
- **Health checks stay pending.** They are answered at once, so they need none of the established connections.
- **Idle clients without tokens.** The protocol promises that idle connections stay open, and without tokens a connection that
  has sent nothing is such a client. It has no timeout, but is evicted from a full port.
- **`EMFILE` is not a disk failure.** The log fails for good after an I/O error because a failed fsync cannot be retried. A failed
  `open` has changed nothing, so it is repeated. A writer that waits for over 15 s gives up the leadership, as for a stalled disk.
- **Segments.** Opening them on demand would remove the bound, but reads rely on an open file to outlive truncation. The node instead
  reports a low disk when they fill their share, which refuses commits until the log is truncated.

## Wrong guesses

- The first budget reserved 6 descriptors for each worker and gave computes a share for data files. Under a limit of 400 that left 196
  clients, and the benchmark's test with 200 connections failed. A worker has 4 (three epoll descriptors and an eventfd), and a compute
  keeps no data file open. An idle primary with 8 workers has 72 descriptors open, and now reserves 128.
- Eviction was at first final. A client whose request had arrived, but whose thread was busy for 100 ms, would have got no reply. An
  authenticated request now cancels an eviction.

## How the tests fail on 23d1ca3

`crates/porthold/tests/commands/descriptors.rs`, with a limit of 320:

| Test | Failure |
|---|---|
| `serves_peers_and_health_checks_through_silent_connections` | `log-0` fails with `cannot write manifest: Too many open files`, and the restarted primary stays `loading` |
| `serves_clients_through_connections_that_stall_in_or_after_a_tls_handshake` | `log-0` fails in the same way, and its port refuses connections |
| `refuses_leaked_clients_and_still_reaches_the_services` | A client gets neither a reply nor a refusal in 60 s |
| `refuses_leaked_clients_of_a_log_node_but_not_its_peers` | No client is told of a limit |
| `recovers_without_a_restart_once_descriptors_are_available` | `log-0` stays failed after the limit is restored |
| `supervises_through_silent_connections` | The supervisor does not answer in 120 s |
| `refuses_to_start_under_a_limit_that_is_too_low` | The node starts under a limit of 64 |

Two tests of the client port changed. `refuses_connections_past_the_limit_until_one_closes` expected two silent connections to keep out
a third, which is the fault. It now fills the port with clients that have sent a command, and also checks that the refused commits did not
run. `closes_plaintext_and_silent_clients_of_a_tls_port` reads the eviction counter instead of the stall counter, and also checks the close.
