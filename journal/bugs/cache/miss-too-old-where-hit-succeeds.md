# A miss gave `TOOOLD` where a hit succeeded

**Found by** a comparison of the promises. On a replica that lagged by over `2 * max_staleness`, wiping the cache turned the bytes of an `AT` read into `TOOOLD`.

**Cause.** The page service had applied a horizon that the replica had not replayed, and the miss passed its error on.

**Fix.** Only the compute's own horizon gives `TOOOLD`. The miss waits for it, and otherwise gets `TIMEOUT` with `waiting_on=replay`. Refusing the hit would make it depend on another node, and adopting the page service's horizon would trust an error that names no history. A cache whose owner never calls `set_horizon` still passes the error on.

**Test.** `a_miss_is_too_old_only_when_a_hit_is`. It was not reproduced on separate processes.

**Cost.** On a replica that is cut off from the log, such a miss takes its whole timeout.
