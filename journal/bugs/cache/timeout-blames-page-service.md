# A read's timeout blamed the page service for any wait

- **Found by:** a developer, in the traces of the mass restart ([restart-cpu.md](../../design/restart-cpu.md#the-last-failures)).
- **Promise:** A `TIMEOUT` names what the request waited for, and has LSNs only if that was behind.
- **Symptom:** A read that waited for the log, a peer or a congested page node got `waiting_on=page-service`, with the LSNs of a lag that it had not waited for.
- **Cause:** The cache made that one error whenever a load expired between two requests, or a miss expired in another's load.
- **Fix:** The error names the source on which the load spent the most time, by the timers of the wait metrics. A miss whose shared load has timed out gets that load's error.
- **Test:** `timeout_of_a_shared_load_names_the_source_that_it_waited_for`.
- **Cost:** None for a read that succeeds.
