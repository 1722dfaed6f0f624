# Expiry by running time

## The problem

Directed tests of `faf9f36` showed that one wrong clock changed results. A log follower whose clock ran 25 hours
ahead for 3 s deleted its id archive, and a resend paid twice. A compute that had started 8 hours ahead kept that
time after the correction, and deleted a live pin once it was promoted.

[retention-across-restarts.md](retention-across-restarts.md) had put the wall clock there, so that restarts would not
stall the periods. Its code said that a wrong clock "changes only how long those are kept". That guess was wrong:
an id or a version that is kept too briefly is a different answer.

## Every reader of a wall clock

| Reader | On `faf9f36`, a wrong clock | Now |
|---|---|---|
| The id archive: when a file is written, merged and removed | Deleted ids | Running time |
| Log truncation | Deleted records before `log_retention` | Running time |
| The log's expired commit LSN | Raised the horizon early | Running time |
| Pin expiry and `SNAPSHOT.LIST` | Deleted or hid pins | Expiry needs running time too. The list reads no clock |
| A compute's own time | Stayed wrong until a restart | Read on every use |
| The age of a UUIDv7 | Expired correct ids | Compared with two clocks |
| The import of a backup without ids | Not read | The median of the log nodes' clocks and the importer's |
| Egress probes, the harness's reports, TLS certificates | Costs time or a connection, and no result | Unchanged |

## Options for the log

These were compared by reasoning. Only the chosen ones were built.

| Option | Why not, or why |
|---|---|
| Detect a step, and shift the saved times | Cannot see a step while the node is down, or in a peer's samples |
| The median of the three clocks | One bad time server moves all three |
| A running-time counter in the Raft log | Appends for ever on an idle database |
| Require the wall clock and running time | Running time never exceeds true time, so the second test adds no safety, and a slow clock would fill the disk |
| Running time alone, saved and copied as the ages of LSNs | **Chosen** |

"This LSN was reached at least so long ago" stays true later, and on every machine. So the merge of two nodes'
samples is a maximum, and needs no common origin. The compute already had such a clock in memory, so the two
`RetentionClock` types became one, in `porthold-core`. The archive is a third instance, and its files lost their times.

A monotonic clock can jump too, as when a virtual machine resumes. So the gap between two readings counts as at most
two ticks or a second. A node that is paused or stalled keeps data longer.

The costs: downtime no longer counts, and the ages start at zero after an upgrade, because the saved times of day
cannot be trusted. An idle node also rewrites its manifest every 2 s until its last sample has expired, which is a
day after the last undated id. A busy node already did.

## Options for pins

| Option | Why not, or why |
|---|---|
| Each primary waits for the whole TTL again | A pin never expires if primaries change more often than its TTL |
| Ask the log for the age of the pin's record | TTLs have no bound, so neither would the samples, and an embedder's log would have to implement it |
| The retention record carries each pin's remaining time | **Chosen.** A new record kind, and it works on any log |

Here the wall clock stays as a second condition, because `SNAPSHOT.LIST` states a time, and a client may rely on it.
So a pin that was created on a fast clock lives until that time, or until it is removed.

A primary saves the remaining times 1, 2, 4 and 8 s after its promotion, and from 16 s on every 10 s. A fixed 10 s would
make no progress under `chaos`, and a fixed second would append up to 32 KiB a second to an idle log.

A pin from an earlier release has no recorded TTL. Only its stated time protects it, until it is renewed.

## Checks

All ran on a loaded 32-core AMD EPYC machine. No speed was measured: no read or commit advances these clocks.

`cargo test -p porthold --test commands clock_steps` steps the clocks of three real log nodes, with both periods at
an hour. Copied onto `faf9f36`, with its assertion printed instead:

| Clock offset | The resend of the commit at LSN 77 | A read at 77 | The log starts at |
|---|---|---|---|
| 0 | 77 | Succeeds | 0 |
| +25 h | Commits again, at 151,276,889 | Succeeds | 0 |
| +50 h | 151,276,889 | `TOOOLD` | 100,851,245 |

The first version of that test had two checks that did not fail on the old code. One forward step expires only the
sample of the empty log, so the horizon needs a second one. And with 72 MiB of log and no wait for the page nodes'
durable LSN, nothing was truncated. Printing all three results on the old code showed both.

Three of the four `clock_steps` tests of `porthold-compute` fail on `faf9f36`, given the clock's reading as
`start_unix_ms`. The fourth corrects a slow clock under a live pin. The old compute ignored corrections, so it passed:
following the wall clock without counting running time would have added that bug.

The simulation sets computes' clocks to offsets from -25 hours to +114 years. With the running-time condition removed
from pins, `porthold-sim --seeds 1000` reports horizons that passed a pin. When the simulated log reported no clock of
its own, 3 of 2,940 seeds failed with `EXPIRED` for a correct UUIDv7. With both in place, all 2,940 pass.
