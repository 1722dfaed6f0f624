# Wrong clocks expire an old pin

**Open.** The list of [contradictions](contradictions.md) has it as CON7. A database of 0.2.0 starts once with every clock past its pin's expiry.
The pin is gone after the clocks are corrected.

**Cause.** A pin of 0.1.0 or 0.2.0 has an expiry time and no TTL, so only wall clocks can expire it.

**Fix.** None was tried.

**Test.** `tests/bugs/open/wrong_clocks_expire_old_pin.py`.
It does not reproduce for a pin of this release: one with a TTL of an hour survives clocks that are 101 years ahead,
and the script requires that. 0.1.0 was not run.
