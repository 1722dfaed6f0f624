# Using the product from its manual

## Problem

The tests run each command in the states that their authors thought of. To find the others, every command was run
from the README and the docs, in careless orders and with nodes down.

## What it found

| Action | What happened | Now |
|---|---|---|
| `promote replica-0`, then `promote primary` | `READONLY`, in 27 of 80 promotions | 0 of 60 |
| `down --dir .` beside a file from `init` | "Stopped", with every node running and its shared memory file deleted. `status --dir .` agreed | Refused, and `status` asks the nodes |
| `promote` with the log down | Blamed the compute, because the command's timeout equalled the node's | `waiting_on=log` |
| Choosing a cache size | The estimate was an undocumented metric | `top --sizes`, checked in [eviction.md](eviction.md) |
| `export` | Its bar stayed at 0% | See [backup-format.md](backup-format.md) |
| A trace of one row | Rates over a microsecond | Measured for a second |
| A trace row with `#N/A` for its time | Dropped as a comment. It was the only silent misread among 118 altered traces, scenarios and cluster files | An error with its line |
| The 1,025th pin | Refused, but the limit was not documented | Documented |

The promotion was a race that no test had met. The fenced primary's request wakes the log monitor, which wakes the
driver and then the request. A single-threaded runtime runs them in that order, so the driver steps down first, and
the first version of the regression test passed without the fix. A multi-threaded worker runs the task that it woke
last first. The test now uses one, and fails without the fix.

## What held

The HTML report in Chromium, with markup in the scenario's name. The read-only token on the client and admin ports.
Plain text sent to TLS ports. The limits on slices, operations, ids and request size, and a read beside a client that
never reads and one that sent half a command. `.ci/check-install`, and an outside crate with git dependencies.

## Timings

One run each, with the whole cluster on 8 shared cores of a 32-vCPU VM, at a load average of 35 to 65.

| Command | Empty, 2 replicas | 40 replicas | 1 GiB of pages |
|---|---|---|---|
| `up --detach` | 0.2 s | 0.9 s | 1.1 to 2.5 s |
| `status` | 0.02 s | 0.02 s | |
| `add-replica` | 0.07 s | 0.05 s | |
| `down` | 0.15 s | 0.09 s | 0.1 to 0.5 s |
| `import` | 0.35 s | | 18 s raw, 28 s from a backup into a new directory |
| `export`, before its changes | 0.05 s | | 3 to 13 s |

`bench` reads and validates a trace of 3 million rows in 2.4 s.
