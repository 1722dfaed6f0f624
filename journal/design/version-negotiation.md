# Exchanging protocol versions

## Problem

23d1ca3 and faf9f36 both call themselves 0.1.0, and protobuf ignores unknown fields, so they connect to each other and fail later. A
candidate on 23d1ca3 became the primary of a faf9f36 cluster, looked healthy, and timed out every payment.

## Decision

After TLS, each end sends 12 bytes: `\xffPHD`, and the lowest and highest version that it speaks. Both choose the highest common one, or
close. One function in `porthold-net` checks it for gRPC, framed reads, relays and the admin port, below authentication and every
message, so a new service cannot forget it.

| Option | Verdict |
|---|---|
| gRPC metadata, a field of the framed hello and an HTTP header | Three places. An old server ignores the header and executes the call before the client learns that it is old. Rejected |
| TLS ALPN | No round trip, but clusters without TLS would need a second mechanism, and a failure names no ranges |
| A preface, and the client waits for the server's | One more round trip for each connection. The version is known before the first message, which rolling upgrades need. Chosen for gRPC and framed connections |
| A preface, and the client sends its request behind it | Chosen for the admin port. `fault` sends commands to paused nodes, which execute them on resuming, and waiting would have ended that. An old server fails on the first byte, so it executes nothing |

The wait for the preface is outside the 1 s connect timeout, and has the 4 s of a ping. Inside it, a starved server would fail connections
that it used to serve late.

Load balancers and Prometheus send no preface. The admin port takes a connection that starts with a capital letter for plain HTTP, and
serves it only the documented `GET` paths. The supervisor's Unix socket has no exchange, so that a new `porthold down` can stop an old cluster.

**A mismatch is `Unavailable`, not `Invalid`.** The log client stops retrying a node after a permanent error, but a mismatch ends when
the peer is upgraded. The price is that an embedded compute reports it only at its open timeout. Admin calls fail at once.

## With the real binaries

Eight mixes on loopback: 23d1ca3 or faf9f36, with or without TLS, as the cluster or as the minority. The minority was a log node, a page node and a
candidate. Then the primary was killed and the candidate was sent `promote` by both builds' commands.

- The candidate stayed `loading` and never became the primary, in all eight.
- The new `status` showed each old node as `incompatible`. Each new node logged the cause.
- An old `promote` printed the new node's refusal. Other old clients see only a broken connection: telling them more needs their protocol.

The four tests in `crates/porthold/tests/commands/versions.rs` fail on faf9f36's code.
