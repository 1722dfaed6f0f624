# What the code assumes of RESP clients, Raft, gRPC and fsync

The tests exercise these four only in the states that the tests reach. So each assumption below was read
against the source or the manual of the version in use. Those that were wrong or incomplete are marked.

## RESP clients

Sources: redis-py 8.2.1 (`_parsers/base.py`, `exceptions.py`, `client.py`, `_defaults.py`) and ioredis 6.2.0
(`RedisOptions.js`, `Redis.js`). `tests/clients/run` also runs both, and version 5 of each, against a cluster.
The rows on `redis-cli` and `redis-benchmark` 7.0.15 come from the bytes that they sent to a listening socket.

| Assumption | What the source says |
|---|---|
| A client may resend a command unasked, so a commit needs an id | redis-py retries 10 times by default. ioredis has `autoResendUnfulfilledCommands: true` |
| The handshake may be RESP 3 | Both versions default to protocol 3 |
| A pipeline may be wrapped in `MULTI` | redis-py: `pipeline(transaction=True)` |
| `INFO` must have `loading` | ioredis's ready check holds back commands while it is not `0` |
| An error's first word is its kind | redis-py splits at the first space. It maps `LOADING` and `NOAUTH` to subclasses of `ConnectionError` and `READONLY` to `ReadOnlyError`, and removes those words from the message |
| An LSN or a pin id fits the client's integer | ioredis has `stringNumbers: false`, so integers are exact below 2^53. Both are log offsets, so that is 9 PB of log |
| **Incomplete:** "after any other error, that attempt did not commit" | True, but with silent resends the application sees only the last attempt's error. The examples already resend the id; `docs/reference/protocol.md` now says why |
| A client may write a whole pipeline before it reads, so the port keeps reading while its replies are blocked | redis-py's `_execute_pipeline` sends every command in one `send_packed_command` |
| `HELLO` must return `proto`, and refuse a version with `NOPROTO` | redis-py compares `proto` with its own. Both clients look for `NOPROTO` |
| The rest of the handshake may be refused | redis-py ignores an error from `CLIENT SETINFO`. It also sends `CLIENT MAINT_NOTIFICATIONS`, which the port refuses, and the client tests pass |
| Numbers may have leading zeros | `redis-benchmark` sends `__rand_int__` as 12 digits, after `CONFIG GET save` and `CONFIG GET appendonly` |
| A blank line is no command, and `ECHO` is binary safe | `redis-cli --pipe` ends its input with CRLF and an `ECHO` of 20 random bytes |
| A short read has drained the socket, under edge-triggered epoll | `epoll(7)` states it for stream sockets |
| **Incomplete:** a client waits for as long as `TIMEOUT` allows | redis-py 8 has `DEFAULT_SOCKET_TIMEOUT = 5`, so a longer wait ends in the client. The id makes a resend safe. `docs/reference/protocol.md` now says to raise `socket_timeout` |

## The Raft crate

Source: raft 0.7.0 (`raw_node.rs`, `raft.rs`, `raft_log.rs`, `read_only.rs`) and protobuf-build 0.14.1.

| Assumption | What the source says |
|---|---|
| `advance_append_async` may precede the fsync | Yes, if `Storage` can already read the entries. The driver appends to its table first |
| `on_persist_ready(n)` covers every earlier number | Documented. The driver merges empty readies into the last pending write on that basis |
| Only a leader's messages may leave before the fsync | `is_persisted_msg = state != Leader`. The driver makes one exception, the heartbeat response, which carries no index that the leader counts |
| A leader counts itself only for durable entries | Its own progress moves in `on_persist_entries` |
| A new leader has nothing unpersisted | `become_leader` asserts it. It holds because vote requests wait for every earlier write |
| ReadIndex asks a quorum and uses no clock | `ReadOnlyOption::Safe` is the default |
| A ReadIndex request can vanish | It is dropped silently until the leader commits in its term, and on every `reset`. The driver sends one only after that commit, and drops its readers with the leadership |
| A leader accepts every proposal | The refusals are for a removed node, a transfer, a configuration change and the uncommitted-size limit. The driver uses none of them |
| A heartbeat's commit index is within the follower's log | `commit_to` panics otherwise, which a replaced disk could cause. The driver checks first |
| A node that steps down in its own term keeps its vote | `become_follower` calls `reset`, which clears the vote only if the term changes. A node with a stalled disk relies on it |
| A saved vote for itself withholds a recovered node's vote in that term | `can_vote` needs the vote to be empty or the candidate's. A pre-vote for a later term is still granted |
| Setting `election_elapsed` to the timeout starts an election early, and lets the node vote | `tick_election` waits for the randomized timeout, and `in_lease` is `election_elapsed < election_timeout`. Both are public fields, not a documented interface |
| A ReadIndex context must be unique | `add_request` ignores one that is pending, and acknowledgements are matched by context alone. The driver never reuses a round number |
| Every heartbeat response can trigger an append | It resumes a paused probe and calls `send_append` if the follower is behind. `PeerLink` drops the repeats |
| `Compacted` from `Storage::entries` is recoverable | Only for a follower, which then gets a snapshot. For unapplied entries it is `fatal!`, so truncation stops at the applied index. Those are also at or below the persisted index |
| The message fields that the codec leaves out are unused | `priority` is 0 unless configured, and `request_snapshot` is set only after a call that the driver never makes |
| The build needs no installed `protoc` | protobuf-build runs a bundled, dynamically linked binary unless `PATH` has a 3.x. This tree builds on a machine with none. It panics if `PROTOC` names another version, and has no binary for macOS on Arm |

## gRPC

Source: tonic 0.14.11, hyper 1.13.1 and h2 0.4.21.

| Assumption | What the source says |
|---|---|
| Messages fit the decoder's limit | The default is 4 MiB. Log packets go in 1 MiB fragments, and the clients of page reads and listings raise the limit |
| Sockets have `TCP_NODELAY` | `serve_with_incoming` ignores tonic's TCP settings. `Credentials` sets it on both ends |
| Long-lived streams do not use up a stream limit | A connection has 4,096, and a client holds a few. tonic's defaults remove hyper's limits on streams and on resets for protocol errors, so the server sets both |
| A slow reader's small frames do not close the connection | h2 charges up to 256 bytes for each unread small frame, against half the connection window. With 64 MiB that is over 130,000 frames, and with a rebuild's 512 KiB over 1,000. Past it the calls fail and the channel reconnects. `porthold-net/tests/stream_limits.rs` checks both |
| A failed TLS handshake does not stop the server | It is an error item of the incoming stream, which the accept loop logs and skips. Only the end of that stream stops it |
| A lazy channel survives a refused connection | `Reconnect` fails that call and returns to `Idle`. It has no backoff, so the callers supply one |
| `connect_timeout` applies to a custom connector | It wraps the whole connector, so its 1 s includes the TLS handshake |
| A message is sent at once, and before an error that follows it | The encoder yields its buffer when the stream is pending, at 32 KiB, or before a status. A fenced writer's last acknowledgement relies on it |
| Keepalive pings cost a busy connection nothing | hyper pings only after an interval with no frame received, and a client with no open stream only with `keep_alive_while_idle`, which is set |
| **Wrong:** cancelling a call affects only that call | A server that reads more than 20 resets of streams that it has not yet accepted sends `GOAWAY`. A node that resumes from a pause can be in that state. The clients reconnect, so the cost was time. The limit is now 1,024. This was found by reading and not reproduced |

## fsync

Sources: the Linux manual pages `fsync(2)`, `posix_fadvise(2)`, `rename(2)` and `readv(2)`, and the message of PostgreSQL's commit "PANIC on
fsync() failure" (November 2018).

| Assumption | What the source says |
|---|---|
| `fdatasync` is enough for an append | It flushes a change of size |
| A new or renamed file needs an fsync of its directory | Yes. The log and the page store do it after each |
| A failed fsync cannot be retried | The kernel may drop the dirty pages and let the next call succeed. A log node stops serving, and the page store discards the unfinished file |
| **Wrong:** after a restart, whatever can be read and then synced is durable | Pages whose write-back failed can stay in the page cache as clean. A restarted log node would load them, sync nothing, and acknowledge them. It now syncs its last segment and drops it from the page cache before reading it. A device that fails writes needs root, so the test checks that the kernel counts the load as device reads |
| A rename replaces a file atomically | For other processes. The manual promises nothing about a crash, so the contents are synced first and every file has checksums |
| `POSIX_FADV_DONTNEED` empties the cache of a file | Not of dirty pages, so the log syncs first. It only "may" start their write-back, so an export still ends with an fsync |
| A short `RWF_NOWAIT` read means "not cached", and never the end of the file | It may be partial, and Linux 5.9 and 5.10 can return 0. Anything but a full read is repeated as a blocking one |
| A power loss during a write leaves the other bytes of its sector intact | No manual promises it. A frame can share a sector with acknowledged ones. Their checksums detect the damage, and the other two log nodes repair it |
| The device honors flushes | Cannot be checked from here. Three copies on different machines are the only defense |
