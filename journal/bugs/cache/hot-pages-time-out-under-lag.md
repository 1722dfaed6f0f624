# Reads of hot pages timed out while the page service lagged

- **Found by** the tester of folds, in the change that gave [the index's folds a budget](../page-service/index-memory-of-whole-pages.md).
- **How it showed:** 2,048 pages each got changes of a header and one row, until the page service was 1.9 GB behind. One cold replica then read
  each once, on 128 connections, and 132 reads got `TIMEOUT`. None did before that change. With 512 pages and 1 GB, 106 of 512 reads failed instead of none,
  and the log nodes took 19.9 s of processor time instead of 0.9. No reply was wrong.
- **Cause, by the code:** A page's fold has up to 8 KiB, so it fits 6 bytes a change only from about 1,300 changes in one run. If all pages are
  about equally hot, `select_folds` keeps none: the index took 18.0 bytes a change. A patch with two ranges has a span that newer
  patches seldom cover, so `fold_steps` skips nothing. A read then takes every change that its page has in the whole lag.
- **Fix:** The budget was undone.
- **Test:** `tests/bugs/fixed/hot_pages_time_out_under_lag.py`. Its result depends on the speed of the machine. It passed on the build before the budget, and with `--control`.
