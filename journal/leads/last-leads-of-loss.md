# The last two leads of loss

Neither showed a bug.

| Lead | Run | Result |
|---|---|---|
| The fuzz target `write_lock_message` had no recorded run | 10 million inputs in 45 s, with coverage and overflow checks, and no address sanitizer | No failure |
| A node of the old release starts during `finalize` | A replica ran the binary of 0.5.0, and `finalize --force` had a cluster file that omitted it. 20 commits followed, each read with `LATEST` and `MIN` on all three computes | No wrong read. The log refused the old replica as an incompatible build |

Not run: an old log node, page node or primary in that position.
