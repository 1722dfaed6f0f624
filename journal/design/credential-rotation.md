# Rotating tokens and certificates

## Problem

Nodes read their credentials once. A new read-write token therefore needed a restart of every node at once, which empties no cache but stops the
database. And a node with a certificate from a P-521 authority started and never served: `ring` cannot verify that curve, and only its peers found out.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the second token goes | More lines in `read-write.token`; files such as `read-write.token.next`; one `accepted.tokens` | `accepted.tokens`. `$(cat read-write.token)` and Prometheus's `credentials_file` need one line. `scp` and `cp` carry no deletion, so the last step empties the file instead of removing it |
| When files are read | `SIGHUP`; inotify; polling | Polling, each second. A library cannot take a signal, and inotify needs a thread and misses replaced mounts |
| Who polls | A thread everywhere; the caller, when due | A thread in a node, so that a slow disk delays no request. The caller in a client, which may fork and may be idle for a whole rotation: a background refresh would let its first connection present a retired token |
| A half-copied directory | Fail; keep the previous secrets | Keep them, and retry. `node.crt` and `node.key` cannot be replaced together |
| A step that is run too early | Document the order; check it | `switch` and `finish` compare a digest of each node's files with the operator's. Only the read-write token gets the digest, which could confirm a guess of that token |
| Validating a certificate | List the supported curves; verify as a client does | Verify, with the client's provider and roots, for the node's own hosts. That also finds an expired certificate, a missing host and a wrong authority |

## Revocation

Connections at first stayed open after `finish`, as in Redis and PostgreSQL, so revoking a leaked token took a rolling restart. Now each accepted
connection has a `Grant` in its permit, with the token of its highest access. A reload revokes the grants whose token is gone, and that evicts the
connection on any port. Running commands get no reply, since a read that waits for an LSN would return later changes.

A node cannot tell an honest holder of the old token from a thief, so an honest peer must show the new one or reconnect:

| Connection | Across `finish` |
|---|---|
| gRPC | Any call with the new token renews it. One that has only an old stream is closed, and reconnects |
| The Rust client, and so `PRIMARY` | `CLIENT RENEW` with the next heartbeat. `AUTH` would wait for every tagged command |
| A replica's write lock | A frame for writer 0, which release 0.5.0 ignores. A reconnection would end a hold |
| An attached writer | Reconnects between two holds. It never sends a token, since a holder of the old one could pose as the node |
| Other framed connections, attached readers | Closed. Their requests are resent |

A reader with an explicit `AttachOptions::token` cannot follow a rotation. No call takes a mapping back, so an attached process keeps the cache's file.
The node counts revocations in the control block, and after each the library repeats its handshake before it takes a snapshot.
Moving the cache to a new file at each rotation would double its memory or empty it, and was not built.

`x509-parser` reads the expiry, which `rustls` does not expose. It brings the `time` crate, whose operators on `Duration` broke one type inference in an example.
