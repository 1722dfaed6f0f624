# Packing, keyless routing and peer hedging

A tester who wrote none of it read the changes to the client library, peer reads, the event loop and the cache's hit and miss paths
from `c48d2623` to `3da136c0`, and checked clients' histories under faults. Nothing gave a wrong answer, lost a commit or hung.

## Runs

The machine had 32 cores and a load average of 40 to 180, so the runs say nothing about latency. The build was a release build without LTO.
"Steps" means 1,000 commits/s and 200 queries/s of each kind for each replica, with a burst of 18,000 queries/s for 600 ms every 7 s.
The bursts saturated the load generator, and many of their queries timed out.

| Commit | `porthold bench` | Seed | Queries checked | Fault actions |
|---|---|---|---|---|
| `2e32f5e7` | `chaos-peers`, steps, `keyless`, `partial_membership_share=0.3` | 9101 | 270,814 | 61 |
| | `chaos`, steps, `tls` | 9102 | 91,113 | 58 |
| | `chaos-shared-memory`, steps | 9103 | 214,560 | 51 |
| | `chaos-affinity`, steps | 9104 | 179,472 | 55 |
| | `chaos-peers`, steps, `keyless`, `tls`, `position=latest` | 9105 | 283,344 | 43 |
| | `chaos`, steps, `interface=client`, `keyless` | 9106 | 139,691 | 67 |
| `6a3afa80` | `chaos-peers`, `keyless`, 300 commits/s, 200 queries/s, one fault at a time | 9107 | 62,701 | 37 |
| | `chaos-shared-memory`, `tls`, 500 commits/s, 600 queries/s | 9108 | 104,470 | 67 |
| | `chaos`, 300 commits/s, 200 queries/s, faults of up to 8 s | 9109 | 35,454 | 30 |
| | `chaos-peers`, `keyless`, its own rates, 45 s | 9110 | 254,908 | 30 |
| | `chaos-peers`, steps, `keyless`, three replicas with `replica_cores=2`, 5,000 commits/s | 9111 | 323,440 | 77 |
| `3da136c0` | `chaos`, `interface=client`, two replicas with `replica_cores=2`, 5,000 commits/s, 62,000 queries/s, 40 s | 9112 | 5,334,255 | 40 |
| | `chaos-affinity`, its own rates, 40 s | 9113 | 429,394 | 39 |

Every run resumed and broke no promise. Samples of `port_packed_loops` during 9104 and 9106 rose and fell between 0 and 6, and 9107 to 9110 ended with packed loops.

`history_load.py` found no violation at `2e32f5e7` with the profile `mixed` (seed 9202) or `peers` (9201), where it also detected every planted fault.
The simulation passed 6,000 seeds from 91,000,000 at `6a3afa80`. It runs neither the event loop nor the client library.

In 9109, 760 queries timed out within 3 s in which only one log node was down. The generator was 157 ms late then. A second run of the seed had no failure at that time,
and 0.4.0, run beside it, had similar periods. So the cause is probably the shortage of CPU time, but that was not shown.

## Reading

| Change | Checked |
|---|---|
| Keyless routing | Only the attempt that is used sets the query's LSN, and `check_pages` compares it with the token that this attempt was sent with. `a_query_with_no_key_keeps_its_lsn_when_trials_reach_replicas_that_lag` is new |
| Packing | The first full poll after a move registers every waker again and replaces the load meter, whose subtraction would panic across workers. The io_uring has no single-issuer flag. `packed_loops_answer_their_running_reads_before_shutting_down` is new |
| `unsafe` | One block moved into `Selector::register_poll`. Both callers keep the registration in the field that is dropped before the epoll instance |
| The hit path | The page's LSN is still loaded between the sequence lock's two fences |
| The batch of packed reads | It passes through `start_read`, so access, admission and memory limits apply. A deferred read goes to the general parser |
| The peers' shared timer | A link sets a later deadline after each expiry, so none is lost when the timer removes its entry |

## Suspected, not shown

- A trial that stays on the query's replica still calls `choose_replica`. That uses up a due probe of a bypassed owner without sending it, and can delay the owner's return by up to 1 s.
- A trial that reaches a lagging owner is hedged in the page's rank order, not to the query's own replica, which is known to have the LSN. If most replicas lag, that step can wait for several hedges.
- A read that has no hedge arms no timer, so it also works outside a Tokio runtime. With two ready replicas a keyless read arms one, which should panic there, as every read did in 0.4.0.
- Only 9111 and 9112 reserved cores. No counter shows whether polling or `MISS_REPLY_HOLD` ran in them, and 9112 averaged 8 requests a write, where polling needs 16.
