# An old saved frame made its page unreadable under lag

The cache's tester found it. After a warm restart and a truncation of the log, reads of a changed page timed out until `CACHE.CLEAR`.

**Cause.** The load took the saved frame as its base. The log answered `TOOOLD` for that interval, and the load gave up on the log altogether.

**Fix.** After `TOOOLD` the load drops a surviving base, and proceeds like any miss. Dropping every survivor, as the report proposed, is not needed.

**Test.** `survivor_below_the_start_of_the_log_does_not_prevent_roll_forward`.

**Cost.** None.
