# Unix sockets on the client port

A stock Redis client sends one request in each packet, and loopback TCP is most of what such a request costs the replica.

## Gain

`redis-benchmark --threads 6 -c 512 -n 1000000 PAGE.READ MIN 0 7 0 120`, with the whole replica on one core of a 32-vCPU AMD Zen 5
virtual machine whose other cores were compiling (load average 37). Three alternating runs:

| | Replica's CPU, us a read | Thousands of reads a second |
|---|---|---|
| Loopback TCP | 13.4, 18.1, 16.1 | 75, 55, 61 |
| Unix socket | 10.9, 9.8, 9.1 | 91, 100, 108 |

That is 19 to 46% less CPU. An echo server alone had suggested half.

## Where the socket is

| Option | Result |
|---|---|
| In the node's data directory, always | Rejected. Clients would need access to that directory, its path can exceed the 107 bytes of a socket address, and tools that copy a directory fail on a socket |
| In the abstract namespace, always, with the client library choosing it for a local node | Rejected. Any local user can bind such a name first, and would then receive the token that TLS protects on TCP. `redis-cli` cannot name one |
| `unix_socket_directory`, as in PostgreSQL | Chosen. The operator's directory decides who can bind and connect |

A killed node leaves its socket behind. Redis unlinks whatever is at the path. Here only a socket that refuses connections is
replaced, so a mistyped directory cannot delete a file or take another cluster's socket.

The descriptor is wrapped in the TCP stream type. An enum of the two types would have repeated every read, write and
registration, for identical system calls.
