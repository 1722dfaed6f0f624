# `mass-restart` measured its own load generator

- **Found by** a tester who profiled why 0.5.0 seemed to fail twice as many queries as 0.4.0.
- **Symptom:** 12,000 to 25,000 failed queries and a commit p99 of 250 ms, against 2,200 to 5,900 and 50 to 90 ms once corrected.
- **Causes:** since ae1b5d46 the scenario got six load threads instead of three, each with a core that the replicas lost. With `RUST_BACKTRACE=1`, each of
  20,480 closed connections became an `anyhow::Error`, which captures a backtrace under a global lock, on the threads that also send the commits.
- **Fix:** the scenario sets `load_threads = 4`, which leaves the replicas 14 of 32 cores with either interface. A connection's errors are `io::Error`s.
  Both correct the benchmark. Neither is a gain of the product.
- **Test:** `tests/bugs/manual/backtraces_stall_load_threads.py`, which needs 32 quiet cores.
