# Ordering fetches by deadline failed more queries under overload

- **Found by:** a developer, in one run of `porthold bench overload` ([restart-cpu.md](../../design/restart-cpu.md#the-last-failures)).
- **Promise:** Overload never sustains itself, and the excess is refused early.
- **Symptom:** Against 0.5.0, a tenth fewer queries succeeded, and more queries that only hit failed, mostly in the overload's first 3 s.
- **Cause:** While a queue is ordered by deadline, admission counts only earlier deadlines, so it admitted reads that made the admitted ones late. The tighter bound began after 2 s of refusals.
  That bound also left a queue of about 190 ms. On an untagged connection each of a hot query's four steps waits for it, so those queries ended near their deadline even in 0.5.0.
  And a queue that refusals had emptied forgot its rate, so it admitted everything for 100 ms.
- **Fix:** An overload is standing once refusals have outnumbered admissions for 250 ms. The whole queue then counts, and started queries and peers' reads may wait for a quarter of their time instead of half.
  A queue keeps its rate if it refills within 200 ms. A burst is ordered and admitted as before.
- **Tests:** `overload_is_standing_early_only_if_most_reads_are_refused` and `keeps_its_rate_only_while_it_refills_soon`.
- **Cost:** A restart whose replica refuses most reads for 250 ms gets the tighter bound sooner.

## Measurements

The `overload` scenario at an eighth of its rates, capacity and connections, on 6 cores of a machine with a load average of 50 to 80. Each row is one run of 10 s, and the nodes
had the overload matrix's cgroups. **The full size was not run.**

| Variant | Uniform queries answered | Hot queries failed | Their median at the end, ms |
|---|---|---|---|
| 0.5.0 | 9,471 | 1,085 | 791 |
| Before | 8,008 | 1,822 | 844 |
| A quarter for started queries, and the rate is kept | 9,055 | 670 | 461 |
| That, and standing after 250 ms | 9,007 | 481 | 426 |
| The same without the kept rate | 9,023 | 658 | 352 |
| **All three, and the whole queue counts** (chosen), twice | 9,456; 9,080 | 361; 473 | 393; 397 |
| That, but by arrival as soon as a read is refused or the queue is 500 ms long | 9,579 | 245 | 387 |

The last row is better here, but removes the order by deadline exactly where the mass restart needs it. Two wrong guesses: a sixteenth for new queries changed nothing,
because most fetches are for peers and count as started, and neither did counting a query as started only once a load has finished.

The matrix's `mass-restart` with 450 hot and 700 uniform queries a second failed 7, 39, 7, 10, 34, 91 and 75 queries before, and 222, 32, 1, 0, 18, 39 and 14 after. The 222 were beside a build.
With 900 uniform ones, which is close to a standing overload, it failed 344 and 41 before, and 237 and 667 after.
