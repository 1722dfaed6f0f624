# Counting a node's traffic

The report needs each node's bytes from the kernel's counters, over all its sockets, on one machine and on several.

| Source | Outcome |
|---|---|
| `/proc/net/dev` | It covers a whole network namespace: every node of a local cluster, a load generator beside a replica, and a tunnel twice |
| `/proc/self/io` | It mixes files with sockets, and leaves out `send` and `recv` |
| `TCP_INFO` of each descriptor in `/proc/self/fd` | It misses what a connection moved between the last sample and its close, which is all of a short one |
| Counters in the read and write calls | They are not the kernel's, have no packets, and add work to the hit path |
| `TCP_INFO` of registered sockets, at each sample and at close | Chosen |

Only the last was built. Both socket types hold a `TrafficGuard`, which costs one lock when a connection opens, and one lock and one system call when it closes.
Bytes are TCP payload, so headers add about 52 bytes for each reported packet.

Steal time comes from the nodes too, as a counter, so that it covers the same time as the others and every machine that runs a node.
