# How a reader knows its node

## Problem

An attached process found its node at `@porthold/DATABASE/INCARNATION/NAME`, and both ends proved a shared token. An unmarked copy has the same
name and tokens, so [a `DELETE` on the copy emptied the original](../bugs/clients/attached-copy-commits-to-original.md). And any user can bind that name
while the node is down, [to block readers or pose as the node](../bugs/clients/other-user-holds-reader-socket.md).

## Which cluster

| Option, by reasoning | Result |
|---|---|
| The node's address in the socket's name | Needs no new message. But a reader of the last release finds no socket, and neither does one whose file has an alias or a proxy for the node |
| Compare only the log's addresses | Refuses a node that reaches its log through proxies |
| Ask `CLUSTER.NODES` after the handshake | Chosen only for a node of version 7. It refuses an alias, and the write lock needs a second socket, since its own takes no command |
| **The reply has digests of the node's and the log's addresses. The node's, or two of the log's, must match** | Chosen. The manual already requires a copy to share no address |

The digests are sent only if both ends offer version 8, so either end may be upgraded or rolled back first. They are checked before the token and the
node's result, because a node of another copy could otherwise end a reader for good with `Diverged`. The refusal is `Unavailable`: the right node may be restarting.

## Which process

| Option, by reasoning | Result |
|---|---|
| The node signs the handshake with its TLS key | Does nothing for a cluster without TLS, and nothing against a listener that stays silent. The reader would need `ca.crt` |
| A name derived from a token | `/proc/net/unix` shows it to every user |
| Always a socket in a directory | The cluster file names no directory that the node can write and every reader can enter |
| **`SO_PEERCRED`, and a random fallback name that the reader looks up in `/proc/net/unix`** | Chosen. It decides at `connect`, with no timeout |

The trusted users are those who could already replace the reader's configuration. The deployment guide gives both files to the node's user.
Without TLS, the user who listens at the node's TCP address is trusted too, since every TCP client already sends that user its token and accepts its pages.
The actual name is in both proofs, so nobody can relay a handshake from the default name to the fallback.

A local user can still bind the node's TCP port while it is down, unless that port is privileged. The node then fails to start, as any server would.
