# Authentication, TLS and fault injection

## Problem

A node has two ports, and the cluster speaks three protocols: RESP, gRPC and HTTP. Each serves pages or takes
commands. A deployment must not be open by accident, and a laptop cluster must work with a plain `redis-cli`.

## Decisions

**The rule is checked where the socket is bound.** The node resolves its listen address and refuses anything but
loopback unless the cluster file names credentials. Checking the file's text would miss a host name that resolves
to a public address.

**Two bearer tokens, with TLS as a separate switch.**

| Option | Verdict |
|---|---|
| Mutual TLS | Makes TLS mandatory, and stock RESP clients expect `AUTH` |
| A challenge and response before HTTP/2 | Hides the token without TLS, but is a protocol of our own, and RESP's `AUTH` sends it in the clear anyway |
| A bearer token on each call | Chosen. It is the standard mechanism of all three protocols. The busy gRPC calls are streams, so it is checked once for each stream |

`init` turns TLS on whenever it requires tokens. Certificates are verified against the advertised host, so an
operator's own authority works. `porthold credentials` keeps its authority's key and can issue the node
certificate again for a new host, without changing what clients trust. All nodes share one certificate, since
all of them hold the read-write token anyway.

rustls uses the ring provider, which builds with a C compiler alone. rustls marks it as deprecated because it has
no post-quantum key exchange.

**Health checks need no token.** Many load balancers cannot send one, and the three endpoints answer only yes or no.

**Fault injection is off in `porthold node`.** `--allow-faults` gains the `injection` table and the `isolate` and
`lag` faults. It is off because each of them is an outage, and because a cluster file copied from a test would
otherwise slow production down silently. Turn it on for tests and benchmarks. `porthold up` always does.

## Check

The deployment and the rolling upgrade of `docs/guide/` were run once with three loopback addresses as the
hosts, TLS on, and one binary. `redis-cli`, redis-py with host name checking, and `curl` accepted the certificate.
One client committed throughout the restart of all eight nodes: the sum was exact after 881 commits, the longest
gap was 0.49 s (during a log node's restart), and no log held the token. The systemd and Prometheus examples were not run.
