# Two runs of one simulation seed had different traces

- **Found by** a run of 100,000 seeds on ce5f6d4, at a low priority on a busy virtual machine.
- **Symptom:** Seed 23472 failed the check of determinism. No seed had a violation, and 600 replays of that seed had one trace.
- **Cause:** The layout of a cache's file follows the machine's memory, which each new cache read again. The trace has the offsets of damaged blocks, and a file with another layout is discarded.
  Changing the result of `sysinfo` by 4 MiB between the two runs gives the same failure. The machine has a balloon device, but its memory was not recorded at the time, so that this happened then is an inference.
- **Wrong guesses:** A delay between the two clock readings of `measure_suspended_time`, and a step between those clocks. Neither failed the seed.
- **Fix:** That of [the crash](../cache/resize-after-added-memory-crashes.md) with the same cause: a process reads the size once.
- **Test:** `tests/bugs/fixed/simulation_trace_differs.py`.
