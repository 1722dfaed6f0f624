# A suspended machine read old balances

- **Found by** a public bug report of another system. After an emulated suspend, a replaced SQLite primary read a balance that was 6 s out of date.
- **Cause.** Linux stops `CLOCK_MONOTONIC` during a suspend. The lease used it, and so did `max_staleness` and the age of the confirmation behind `/primary` and `/ready`.
- **Fix.** All three use `UptimeClock`: Tokio's clock plus the growth of `CLOCK_BOOTTIME - CLOCK_MONOTONIC`. `CLOCK_BOOTTIME` alone would let real time into the simulation. The log and the relays confirm by messages, and have no lease.
- **Limit.** A hypervisor that hides a pause from both clocks still extends the bounds. `LATEST` uses no clock.
- **Test.** `tests/bugs/fixed/suspended_embedded_compute_reads_stale.py`, for a primary and a replica.
- **Cost.** Two more clock readings for each `MIN` snapshot and each lease check. Not measured.
