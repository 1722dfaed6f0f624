# The payment examples stayed on a deposed primary

The clients' tester found it. Both examples resent to an isolated primary for 30 s, although its successor served after 1.3 s.

**Cause.** They kept a redirect's address after `UNKNOWN`, and an isolated primary never learns of its successor.

**Fix.** A redirect serves one attempt. The next starts at the given address again.

**Test.** `test_payment_leaves_an_isolated_primary` in `tests/clients`.

**Cost.** One more round trip for each retry.
