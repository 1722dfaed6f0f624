# Attached readers: the channel to the node

## Problem

An engine has a process for each connection. Embedded, each process had a private cache that was cold after every deploy.
Over the Unix socket, a cached page cost a C program 20 us, against 0.6 us for `pread`. So processes must read the node's
cache directly, and ask the node only for misses, `LATEST`, commits and pins. This entry is about how they ask.

## Roofline

The goal is 450,000 `payments` queries a second, with 4 cores for the node and 4 for 512 readers: 8.9 us a query on each side.
A query has 0.8 fetches, but they are the five pages of one cold account, read in one step. So only about 18% of the
queries send a request: 80,000 requests a second, not 360,000. Earlier measurements put a request and its reply on a socket at 8 us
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

## Rings were not built

The first guess was that misses would need shared request and reply rings. A C program compared the two transports: a server that polls every 100 us, 128 client processes
on one other core, requests of 128 bytes, replies of 704 bytes, and 20,000 requests a second. These are three runs on a busy Intel machine.

| CPU for a request and its reply, us | Server | Client |
|---|---|---|
| Unix socket, with `epoll` and `ppoll` | 5.7 to 6.1 | 11.0 to 11.4 |
| Shared slots, with a bitmap and a futex | 3.9 to 4.1 | 7.7 to 8.0 |

Most of the cost is the wake-up, which both need. At the measured 0.17 requests a query, rings would save the node at most 0.35 us of about 10, and the reader 0.55 us.
They would add a second parser of untrusted memory, and a pollable descriptor would cost more than the futex.

## Measurements

`payments-shared-memory` at `ff7959f7`, on 32 vCPUs of AMD EPYC, with 4 reader processes and 512 sessions. Each run had 20 s of warm-up and then four rates for 5 s each, so
none is a whole valid run at one rate. The host stole up to 7 cores, and in the runs with over 2 the commits' p99 exceeded 20 ms. No run had a wrong answer. Figures are query p99 in ms.

| Caught up, queries/s | 300,000 | 350,000 | 400,000 | 450,000 | Stolen cores |
|---|---|---|---|---|---|
| Run 1 | 10.0 | Failures | Failures | Failures | 7.3 |
| Run 2 | 33.3 | Failures | Failures | Failures | 0.2 |
| Run 3 | 8.3 | 11.1 | 49.3 | 503, with 5,747 failures | 1.9 |

| 2 GiB behind, queries/s | 225,000 | 270,000 | 315,000 | 405,000 | Stolen cores |
|---|---|---|---|---|---|
| Run 1 | 7.3 | 8.4 | 9.3 | Failures | 2.4 |
| Run 2 | 10.8 | 10.5 | 390 | Failures | 6.3 |
| Run 3 | 7.2 | 8.5 | 11.1 | 248 | 0.05 |

**The goal of 450,000 is missed: the limit is about 300,000.** The node is the bottleneck. It uses 3.5 to 3.8 of its 4 cores, at 0.78 to 0.82 fetches and 0.17 requests a query,
while the readers use at most 2.1. In a profile on Intel at 300,000 a second, the node's largest costs were receiving pages (8%), filling frames (7%), and starting and completing loads (16%).

Caught-up run 2 queued while the node used only 2.8 cores, with almost no stolen time. Two of the four readers on one worker would explain it. A new connection went to the worker with the fewest, the
replica had one idle connection too, and a busy one never moves. Readers now take the workers in turn. That cause is not confirmed, and the change has not been measured.

**A process for each session is limited by the readers.** With 512 processes on 4 cores, in the run with 7.3 stolen cores, the p99 was 36 ms at 100,000 queries a second and 31 ms at 150,000,
and 200,000 failed. A query cost 25 us instead of 5. The profile of 128 processes on one core is flat: a third is the kernel, mostly switching, and the rest is spread over all of the
reader's and the load generator's code, probably as cold caches and TLBs.

With an 8 GiB cache and 512 processes that each touched every huge page, the largest had 324 kB of anonymous memory and 108 kB of page tables (`examples/reader_memory.rs` of `porthold-local`).
