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

gRPC presents the token with each call, so a channel reads it for each call. RESP, framed and attached connections authenticate once, and stay open after
`finish`, as in Redis and PostgreSQL. Closing them would fail the requests of stock clients that did nothing wrong. The cost is that revoking a leaked token
takes a rolling restart. A reader with an explicit `AttachOptions::token` cannot follow a rotation.

`x509-parser` reads the expiry, which `rustls` does not expose. It brings the `time` crate, whose operators on `Duration` broke one type inference in an example.
