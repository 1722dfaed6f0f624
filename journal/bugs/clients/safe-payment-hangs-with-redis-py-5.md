# The Python example hung on a paused primary

The clients' tester found it. With redis-py 5 the payment was still blocked 45 s after the failover.

**Cause.** That version has no socket timeout by default, and the example checked its deadline only between attempts.

**Fix.** All four examples set a timeout of 5 s.

**Test.** `test_payment_leaves_a_paused_primary` in `tests/clients`.

**Cost.** None.
