# An untagged backlog was not shed

A tester found it: after a pause of 3 s at 95% load, one connection's pipelined commits stayed over 2 s late. On separate machines, 30% of the commits did so for 17 s.

**Cause.** In an untagged pipeline of over 1,024 commits, each waited for the earlier ones, and its timeout started afterwards.

**The difficulty.** A bulk load sends the same bytes at the same pace, and `redis-cli --pipe` does not resend. So the bug stayed open in 0.4.0.

**Fix.** A `TIMEOUT` now counts from the commit's arrival in the node, which reads up to 4 MiB ahead to see it. A commit without one is refused only if its
backlog is served slowly: under about 4,000 operations in half a second. A bulk load on a healthy cluster is far faster, and any can ask for a long `TIMEOUT`.

**What failed.** The test sends 10,000 commits over a link that takes 2,000 a second, and none may succeed after 3 s.

| Rule for commits without a `TIMEOUT` | Result |
|---|---|
| The wait since arrival, for at most the last 4,096 commands | 1 of 4 runs failed. Refusals counted as service, so the backlog was shed in waves |
| Only started commits count, and the node reads 16 MiB ahead | 2 of 8 failed. The guess that the read-ahead was the limit was wrong: the backlog took over 2 s to arrive, since TCP's acknowledgements queued behind the appends |
| The duration of the backlog counts, and shedding lasts until 100 ms after the running commits | None of 12 failed. In 3 it began only after 1.75 s, because each gap in the input ended the backlog |
| A backlog also lasts while 512 commits run | **Chosen.** None of 16 failed. The last success came by 1 s in 11 runs, and by 2.5 s in all |

In the whole case, the median latency is back under 10 ms within 1 to 2 s, in three runs. On 0.4.0 it was still 2 s after 16 s.
`redis-cli --pipe` loads 500,000 small commits with no error, as before.

**The first fix counted commits, and refused healthy bulk loads.** A commit with 40 `ADD`s needs up to 40 fetches, but has under 2 KiB and so counted once.
`redis-cli --pipe` sent 15,000 of them, on random stored pages and a cold cache of 32 MiB, with the whole cluster on one core.

| Build | Commits applied, in each run |
|---|---|
| 0.4.0 | 15,000 and 15,000 |
| Counting commits | 1,426, 2,825 and 1,912. The others got `OVERLOADED` |
| Counting operations | 15,000 and 15,000 |

On all cores of a busy machine, counting commits refused 45% of 6,000 such commits. `sheds_a_pipeline_without_timeouts_only_if_it_is_served_slowly` has the case.

**Cost.** A bulk load without timeouts now gets `OVERLOADED` if the log stalls for 0.5 s, where it took 1 s. A backlog without timeouts that is served at over 8,000 operations a second is still not shed: 2,700 payments of three operations.

**Tests.** `tests/bugs/fixed/untagged_backlog_commits_late.py`, and `sheds_commits_that_spend_half_of_their_timeout_behind_their_own_connection`.
`tests/bugs/manual/untagged_backlog_persists.py` has the whole case. It measures the capacity with a backlog of its own, which now needs a long `TIMEOUT`.
