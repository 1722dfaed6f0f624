# Relays across a restore

## The problem

The simulation's seeds 2485, 4859, 5296 and 6463 failed on cc6eb87: a compute of the old history answered `LATEST` after a restore.
The fixed seeds end at 2,200, and passed.

| Seed | The compute had received `Diverged` | Its status came from |
|---|---|---|
| 2485 | For an append, and for a status request | A relay of the new history |
| 5296, 6463 | For status requests | The same |
| 4859 | Never | The same |

There were two causes.

1. **Only the relay's history was confirmed.** That keeps a new child from an old relay, but not an old child from a new relay. Until
   a primary opens an epoch, the restored log's end has an epoch id that the old child knows. A child that had seen nothing above that end accepted it.
2. **Only the status monitor and replay stopped on `Diverged`.** That sufficed while the monitor asked the log itself. Appends,
   promotions, id searches and the cache's log reads treated it as transient. A relay dropped it in its periodic check, in
   its confirmation for a child, in an answer to a child, and in its lookup of a new epoch.

## Options

| Option | Verdict |
|---|---|
| Let the checker accept a read at an end that both histories share (9c420a8) | Reverted. It passed the four seeds, but seed 5089 still failed: the restore lost records that the child had not received, and the child served `MIN` past `max_staleness` |
| Stop on `Diverged` at each call site | The next call site forgets it, and it does not fix seed 4859 |
| One latch that every result of the compute's log handle passes, and one in the relay for its own requests | **Chosen** for cause 2. It adds an allocation to each append and log read, and an atomic load to each snapshot. Not timed |
| The child asks the log while it opens a subscription | Adds a round trip to each failover, and stops the records of a child that cannot reach the log |
| The child's status requests go to the log until one succeeds that began after the parent accepted it | **Chosen** for cause 1. Records do not wait |

The log serves the relay after the child has connected, so the relay's history is not the older one. It serves the child after the relay
has accepted, so the child's is not either. Records need only the first half: a new relay's records are in the common prefix, or have
an epoch id that the old child lacks.

The cost: a child that changes its parent while it reaches no log node gets no status until it does.

The bundled log compares positions, so it keeps serving a client that has seen only the common prefix. The in-memory log refuses every
old handle. Either way, the log now decides, and not a relay.

## Tests

All failed on the code before the fix.

| Test | Failure |
|---|---|
| `stops_after_a_diverged_append`, `_id_search`, `_promotion`, `_read_of_the_log_index` | The compute kept running |
| `takes_no_status_from_a_relay_that_was_started_after_a_restore` | It returned the new log's status |
| `takes_a_status_from_a_new_parent_only_after_the_log_has_confirmed_its_own_history` | It returned an unconfirmed status |
| `relay_fails_its_own_calls_and_drops_its_children_after_one_diverged_reply` | The relay kept two children |

| The 2,200 fixed seeds, before the fix | Failed |
|---|---|
| As they were | 0 |
| Some runs with relays have only restores, and half of the surviving computes cannot reach the log for up to 400 ms | 2 |
| The primary also starts 100 to 400 ms late after half of the restores with relays | 8 |

## The long run

`cargo run --release -p porthold-sim -- --seeds 50000 --threads 20` on 4375787, on a shared 32-core machine.

| Seeds | Failed | Time |
|---|---|---|
| 0 to 49,999 | 0 | 414 s |
| 50,000 to 99,999, with `--first-seed 50000` | 0 | 446 s |
