# What pipelined commands may assume of each other

## Problem

Redis runs a connection's commands one at a time, and applications rely on it: commit then read, or two
dependent commits. Here a command can wait milliseconds for a page or for the log. Run serially, a connection
with a 5 ms commit gets 200 commits a second, and a pipeline of 100 misses takes 300 ms instead of 5.

## Options

These were decided by counterexample, not by measurement.

| Option | Fails because |
|---|---|
| One command at a time | No wait overlaps |
| Everything concurrent, replies in order | A read misses the commit before it, and a withdrawal can overtake its deposit |
| Order only commits that share a page | Another client can see a flag on page B before the data on page A. A ledger page that every commit touches also serializes all of them on the log's round trip |
| Reads choose their LSNs in request order | A read with a 100 ms timeout expires, unstarted, behind a token that waits for 1 s |
| **Runs of reads or of commits overlap; a change of class waits** | Chosen. Alternating commits and reads get no overlap, which is what their dependency requires |

Commits fetch their pages concurrently, take log positions in request order (`Compute::commit_after`), and wait
for durability together.

Concurrent reads have one hazard. In `LATEST` followed by `MIN 0`, the second answers at once at LSN 990 and the
first at 1,000 after its round trip, so the session would go backwards. Each reply is therefore checked when it
reaches the head of the queue, and a read that overtook an earlier one is repeated. It is repeated at exactly
the earlier LSN: the newest would put every later read behind in turn, and serialize the pipeline.
`tests/port/model.rs` checks random pipelines against serial execution.

## Backpressure

The obvious rule, to stop reading from a client that is not reading its replies, deadlocks redis-py, which
writes a whole pipeline before it reads anything. Redis avoids that by buffering replies without limit. The port
stops executing instead, and keeps buffering requests, which are far smaller: 50 bytes against 8 KiB for a page.

One shared budget alone would let a few stalled clients starve the rest, and a fixed limit for each connection
would have to be 64 MiB times 10,000. So each connection has 128 KiB of its own, which takes no atomic
operation, and draws on a shared 256 MiB beyond that. Only clients that hold shared memory can time out.

## Client behaviour that shaped the replies

Read in the sources of redis-py 8.2.1 and ioredis 6.2.0:

- Both default to RESP 3, send `CLIENT MAINT_NOTIFICATIONS` and tolerate an error for it. ioredis falls back to
  RESP 2 only on `NOPROTO` or an unknown `HELLO`, so that one reply keeps Redis's error kind.
- ioredis sends no command until `INFO` reports `loading:0`, so `INFO` must work while the node is loading.
- redis-py sends `MULTI`, the commands and `EXEC` in one write, so refusing only `MULTI` would run the commit and
  then report a failure.
- redis-py 8 and both tested versions of ioredis resend a commit whose reply was lost. redis-py 5 raises instead.
