# A miss waited for a lagging copy after the current one stopped

**Found by** the cache's tester. The read took its whole 15 s, and later reads of the page joined it.

**Cause.** A load was planned once, for the highest applied LSN of any copy. The dispatcher moved its fetch to a copy that lacked that LSN.

**Fix.** The dispatcher returns a fetch that was planned not to wait once every serving copy is behind it, and each miss of the load plans again.

**Test.** `a_fetch_that_only_a_lagging_copy_can_take_is_planned_again`, and `tests/bugs/fixed/copy_loss_disables_roll_forward.py`.

**Cost.** One comparison for each check of a request.
