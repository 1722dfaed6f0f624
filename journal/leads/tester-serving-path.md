# The faster serving path, and SQLite's refusal of unobserved transactions

**Found** at f0563230: one lost SQLite write and four smaller bugs, all fixed. No read returned a wrong page.

| Bug | Fix | Test |
|---|---|---|
| With `autocommit_returning=1`, closing a connection before an unfinished `RETURNING` cursor lost its rows, and Python raised nothing. A local file and 0.4.0 commit them. c27bfe70 took the close for a lost observer | With that option, only an explicit commit is refused | `returning_commits_as_on_local_file.py` |
| A TLS key update in the same read as the client's `Finished` broke the connection. rustls changed its write key and kept the announcement, or kept half of a fragmented message | rustls gets no record after the handshake | `answers_a_key_update_that_arrives_with_the_end_of_the_handshake` |
| TLS records without data had no limit. 60,000 key updates before `AUTH` took 0.3 s of a replica's CPU time. 0.4.0 closed the connection | 32 in a row, as in rustls | `refuses_a_long_run_of_records_without_data` |
| When a replica became ready, the primary marked its own copies of that replica's pages as read once. They lost their protection from eviction, and a candidate loaded 30 of 100 reused pages, in 5 of 5 runs | Only replicas demote pages | `candidate_with_a_full_cache_loads_the_pages_that_the_primary_reuses`, which had been given `peer_reads=false` |
| The client library no longer refused a reply that announces 4 GiB or more | It does again | `tells_other_replies_from_closing_errors_and_malformed_bytes` |

## What held

Each row is one or two runs of a release build, on a busy machine.

| Area | Test |
|---|---|
| TLS records | A Python client with its own TLS 1.3 record layer split the end of a handshake, and a request around a fragmented key update, at every byte. 150 random pipelines of `ECHO`, with records of 1 to 16,384 bytes and key updates, came back exact |
| TLS failures | Fatal, malformed and unencrypted alerts, oversized, empty, changed and truncated records each closed the connection |
| `PACKED` | 27 malformed or extreme requests got a named error or a reply of the right length, up to 4,096 whole pages. 20,000 tagged reads in batches of 100, with pages and ranges up to the largest integers: 15,678 matched the text form byte for byte, and the rest were refused |
| A stalled link | 300 tasks made 540,000 checked reads a second over TLS, with deadlines of 30 to 900 ms. One or both computes were paused for 0.05 to 3 s. No call ended more than 2 ms late, and the rate recovered within a second |
| Idle CPU time | The library used at most 20 ms a second during a stall, and 10 when idle. An idle replica used 15 to 20 ms a second, as in 0.4.0, also beside 20 connections with half a record, and with pinned workers after that load |
| CRC-64 | The AVX2 kernel, the library's kernel and the incremental update matched a bitwise CRC on 302 sizes up to 64 KiB, with three fills and random alignments |
| A cache file of 0.4.0 | It was emptied, and 600 pages read as before. After commits to each and a warm restart, they were right with no fetch |
| `bench chaos` with `interface=client` and TLS | Two seeds, the second with the TLS fixes: 94 fault actions, 819,297 queries and 409,416 commits, with no violation |
| The checker, through the library | Overwriting 300 blocks of a running replica's cache gave 7,000 wrong reads and exit code 1 |
| Open-loop latency | Pausing the load generator for 1 s of 5 gave a p99 of 962 ms, with 21% of the queries over the limit |
| SQLite | Trace callbacks that were set in a transaction, in an SQL function, around savepoints, before `VACUUM` and between the steps of a backup caused no refusal, with either value of `autocommit_returning` |

## Not tested

- The batched submission and completion of fetches were only read, in part, and run under chaos.
- TLS 1.2 has only its unit tests.
- The SQLite fix with `SQLITE_ENABLE_API_ARMOR`, under which a closed connection lists no statement.

## Leads, from the source

- A call's timeout now runs in its node's task. If a client is used from a second runtime while its own is not driven, a read waits for that runtime instead of timing out. [Fixed](../bugs/clients/call-from-another-runtime-outlasts-timeout.md).
