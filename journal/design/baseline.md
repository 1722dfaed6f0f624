# The baseline

Tag `baseline`: commit `c6a03154e3792a250c1561700e2b8c8b89b00798`.

It is request-at-LSN caching as published: a 131,072-entry LRU last-written map with one global floor, and
misses that wait for the page service. Roll-forward, warm restart, prewarm and readahead are off.

## Why this commit

The last commit with only that method could not take 30,000 commits/s from cold, for reasons unrelated to
the method (`main-job.md`). Measuring against it would have credited those fixes to the new design. So the
baseline is a later commit whose defaults select the old method, and the next commit restores the
defaults. An earlier such commit, `07d8dbd`, was replaced because its benchmark could not run after 2 GiB
of filler (`roll-forward.md`).

## Figures

One run each on a 32-vCPU VM, alternating with commit `a73d2c7`, at 30,000 commits/s. None had a violation.

| Scenario | Baseline | `a73d2c7` |
|---|---|---|
| `four-replicas`, 4 GiB | Query p99 12.5 ms, commit p99 33.8 ms | 10.2 and 22.3 ms |
| `rate-steps.toml` at 15,000 queries/s, caught up | 8.6 and 18.1 ms | 9.2 and 16.6 ms |
| The same, 2 GiB behind | 19% of queries fail, and every commit | 9.4 and 18.6 ms, no failure |
| `mass-restart` | None of 40 replicas answers in 9 s, and every commit fails | All answer within 1.9 s; 36% of commits fail |

In the two `four-replicas` runs the VM's processors waited 260 and 154 s for the host's, against 15 and 13 s
in the next pair. Neither run is valid. Caught up, the two methods do the same work, and their differences
are noise.
