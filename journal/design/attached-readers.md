# Attached readers: the channel to the node

## Problem

An engine has a process for each connection. Embedded, each process had a private cache that was cold after every deploy.
Over the Unix socket, a cached page cost a C program 20 us, against 0.6 us for `pread`. So processes must read the node's
cache directly, and ask the node only for misses, `LATEST`, commits and pins. This entry is about how they ask.

## Roofline

The goal is 450,000 `payments` queries a second, with 4 cores for the node and 4 for 512 readers: 8.9 us a query on each side.
A query has 0.8 fetches, but they are the five pages of one cold account, read in one step. So only about 0.18 queries
in one send a request: 80,000 requests a second, not 360,000. Earlier measurements put a request and its reply on a socket at 8 us
alone, and at 1.1 us in batches of 8. That is at most 1.4 us a query for both sides together.

## Decisions

**The channel is a connection of the client port.** After its handshake, a reader's Unix socket goes to an event loop and carries
tagged commands. Parsing, access, admission, memory limits, balancing and shutdown are therefore the port's own, the node holds no other state for a reader, and
closing the socket frees it all.

**The address needs no setting.** It is in the abstract namespace, and is named by the database, the incarnation and the node. A socket in the node's data directory
was rejected: the cluster file does not name that directory, and another user cannot enter it. With `unix_socket_directory`, the socket is a file there, for readers in other
network namespaces and for operators who want permissions to decide.

**The token is never sent.** Any user can bind an abstract name while the node is down. With `AUTH`, that process would learn the token, and could hand out
a cache of its own. So both ends prove the token with an HMAC of two nonces and the socket's name.

**A replica forwards commits and pins.** A reader has no runtime, so TLS, discovery and failover would have to be written again in it. The node has the client library already.
