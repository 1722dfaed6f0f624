# The memory of a compute's client port

**Problem.** The port refused work past 256 MiB of shared buffers, but that had three gaps. Each connection also had 128 KiB of its own, and 256 KiB of
errors, with no bound on the sum. One budget served both tokens, and reads and commits alike. TLS records, the parser's argument list and spare capacity were not counted.

**Decision.** Admission stays as it was, since a refusal is cheaper for a client than a closed connection. Four rules are added:

1. The read-only token stops at half of each budget. A commit that does not fit falls back to a reserve of 5/8, which holds the largest commit twice.
   An incomplete request counts as a commit by its name.
2. At the end of a turn, whatever the connection keeps outside the shared buffers is charged to its [account](port-memory.md), before the unsent replies are copied.
   A hit cannot be refused in advance, because only the socket shows whether its reply must be kept. So a full share closes its largest connection.
   The charge moves in steps of 4 KiB, and a turn that keeps nothing never locks the ledger.
3. A loop with over 256 connections frees spare capacity after each turn. Charging for it would evict idle clients that once sent a pipeline.
4. A turn of the read-only token ends after 8 requests other than reads. Without it, the three commits after 4,000 pipelines of invalid commands took 2.7 s.

The kernel's send buffers count against a container too, so the read-only token gets `TCP_NOTSENT_LOWAT` and a fixed receive buffer, and [they are sampled](port-memory.md#the-kernels-queues).
Clients without the read-write token are charged for their buffers' capacity, and have rounds of their own (`rounds.rs`), which the writers' rounds interrupt.

## Cost

The replica's CPU time for each query, in µs, from `porthold bench`: payments, 200,000 pages, a cache of 256 MiB, 10,000 queries and 500 commits a second, 64 connections and 6 s,
with every process on 3 cores of a busy machine. The builds ran alternately, before rule 4. The old one is the tree at the start of this release's fixes. The difference is within the noise.

| Interface | Old | New |
|---|---|---|
| RESP | 39.6, 33.3, 35.8 | 34.7, 40.7, 38.5 |
| The Rust client | 19.8, 23.5, 20.9 | 22.2, 20.6, 22.3 |

## Options that lost

None was built.

- **A smaller share before authentication.** 10,000 clients that reconnect wait for their TLS handshakes with 12 KiB each, and would evict each other.
- **Separate budgets for reads and commits.** The Rust client mixes both on one connection, whose input would have to move between them.
- **Reserving a read's reply only after its wait.** A waiting command still costs 2 KiB, so a client would only send more of them.

## What remains

Holders of one token can refuse each other's large reads. Each connection's 16 KiB of waiting commands is bounded only by the number of connections. One turn can build a reply of 64 MiB, which delays the others of its thread.
