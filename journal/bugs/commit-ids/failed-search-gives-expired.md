# A failed search gave `EXPIRED`

- **Found by** the commit tester: while the log was paused, an id that the log kept got `EXPIRED`, and later its LSN.
- **Cause.** The search's error shared a field with the page read's, which is reported after the age check. A search that ended below the forgotten ids was also noticed only after that check.
- **Fix.** Both are reported first, as retryable errors.
- **Test.** `kept_id_is_not_expired_by_a_search_that_failed` in `porthold-compute`.
- **Cost.** None.
