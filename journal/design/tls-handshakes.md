# TLS handshakes, and peers that have gone

## Problem

Every port ran its handshakes on the threads that serve requests, so a reconnect burst stalled the open connections for seconds. Connections
whose peer had vanished kept their slots until the kernel's default timeouts, and so did, for 30 s, closed clients with a waiting command.

## Handshakes

One function serves every port. The socket stays with its owner, so an eviction closes it at once. Only the key exchange moves to a blocking
thread, two at a time for each port, so that a burst on the client port does not queue health checks. A client that has closed by its turn is skipped.

`reconnect_burst ADDRESS credentials 8000 5000` (an example of `porthold-compute-node`) opens 8,000 connections at once, each with a 5 s timeout, beside
16 open ones that send `ECHO` every millisecond. The stall is their longest reply. Recovery is when every attempt has ended and a new client is served. Release
builds on loopback (faf9f36 with LTO, the others without), the primary on 2 cores and the clients on 6 of a 32-core AMD EPYC **at a load average of 39 to 115**,
so the figures are noisy. Three alternating runs each.

| Server | Key | Key exchange | Stall, ms | Recovery, s | Connected |
|---|---|---|---|---|---|
| faf9f36 | P-384 | P-384 | 5,189, 4,825, 5,252 | 8.7, 6.7, 8.9 | 5,853 to 7,118 |
| faf9f36 | P-256 | P-384 | 3,781, 2,711, 5,346 | 5.6, 4.7, 8.1 | 6,052 to 8,000 |
| faf9f36 | P-384 | X25519 | 6,041, 2,257, 2,582 | 7.6, 5.4, 5.2 | 4,992 to 8,000 |
| faf9f36 | P-256 | X25519 | 767, 676, 467 | 1.8, 1.3, 1.7 | 8,000 |
| Off the workers | P-384 | P-384 | 97, 48, 188 | 12.8, 10.6, 14.0 | 2,589 to 3,981 |
| And skipping closed clients | P-384 | P-384 | 79, 198, 76 | 6.2, 6.7, 8.2 | 2,858 to 4,197 |
| The same | P-256 | P-384 | 109, 92, 77 | 6.6, 7.3, 7.0 | 4,916 to 5,954 |
| The same | P-384 | X25519 | 153, 47, 133 | 7.5, 5.5, 5.9 | 5,591 to 7,798 |
| **The same, as released** | P-256 | X25519 | 92, 84, 99 | 2.9, 2.7, 2.8 | 8,000 |

The price is that the burst itself takes longer than with inline handshakes and the same curves: 2.8 s against 1.6 s. The remaining stall was not traced.

**Wrong guesses.** P-256 keys alone gained little. `perf` showed that most of the time was the P-384 *key exchange*. Listing X25519 first changed nothing,
because the server of rustls 0.23.49 picks the strongest common group. So P-384 is removed from the groups; P-384 certificates still work. And Tokio's readiness
did not show the close on a socket just accepted, so the check peeks at the socket.

Outgoing handshakes still run on the caller's thread.

## Peers that have gone

- **Vanished.** The listener that every port shares sets keepalive and `TCP_USER_TIMEOUT` to end at 30 s. Keepalive alone is not enough: it does not probe a connection with
  an unacknowledged reply. The option also closes a live peer whose receive window stays full for 30 s.
- **Closed.** The connection becomes pending again in the table. It frees its slot at once, still gets its replies if it only shut down its writes, and is
  evicted if the port fills. The admin port does not notice a close while a command runs, which its 60 s limit bounds.

Each of the three tests (`frees_the_slots_of_clients_whose_host_has_vanished`, `client_that_has_closed_keeps_no_slot_while_its_command_waits` and
`skips_the_handshake_of_a_client_that_has_closed`) fails with its mechanism turned off.
