# Wrong clocks expired an old pin

The list of [contradictions](../../design/contradictions.md) has it as CON7. An upgraded database of 0.2.0 started once with every clock past its pin's expiry.
The pin was gone after the clocks were corrected.

**Cause.** A pin of 0.1.0 or 0.2.0 has an expiry time and no TTL, so only wall clocks expired it, for all of its life.

**Fix.** The first primary that inherits such a pin gives it a running time, and saves it at once: its expiry less the slower of its own clock and the log leader's.
A pin whose running time has passed now keeps 1 ms instead of 0. Otherwise a successor on a slow clock would give it that time again.

**Tests.** `pin_without_running_time_gets_its_remaining_time_from_the_first_primary` fails without the fix.
`pin_whose_running_time_has_passed_gets_no_more_from_a_slow_clock` guards the second rule. The script is `tests/bugs/manual/wrong_clocks_expire_old_pin.py`. 0.1.0 was not run.

**Cost.** Downtime no longer counts for such a pin, and a clock that is slow at that first start keeps it longer.

**What remains open.** Both clocks may be ahead at that first start (`upgrade_on_wrong_clocks_expires_pin`). The files and the clocks then equal those of a
database that was down until its pin expired, and the record does not say when the pin was made. Keeping every expired pin until `SNAPSHOT.UNPIN` would
let the pin of one interrupted export fill the page nodes' disks.
