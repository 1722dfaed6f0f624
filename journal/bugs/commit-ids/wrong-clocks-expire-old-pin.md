# Wrong clocks expired an old pin

The list of [contradictions](../../design/contradictions.md) has it as CON7. An upgraded database of 0.2.0 started once with every clock past its pin's expiry.
The pin was gone after the clocks were corrected.

**Cause.** A pin of 0.1.0 or 0.2.0 has an expiry time and no TTL, so only wall clocks expired it, for all of its life.

**Fix.** The first primary that inherits such a pin gives it a running time, and saves it at once: its expiry less the slower of its own clock and the log leader's.
A pin whose running time has passed now keeps 1 ms instead of 0. Otherwise a successor on a slow clock would give it that time again.

**Tests.** `pin_without_running_time_gets_its_remaining_time_from_the_first_primary` fails without the fix.
`pin_whose_running_time_has_passed_gets_no_more_from_a_slow_clock` guards the second rule. The script is `tests/bugs/manual/wrong_clocks_expire_old_pin.py`. 0.1.0 was not run.

**Cost.** Downtime no longer counts for such a pin, and a clock that is slow at that first start keeps it longer.

**Both clocks may be ahead at that first start** (`upgrade_on_wrong_clocks_expires_pin`). The files and the clocks then equal those of a
database that was down until its pin expired, and the record does not say when the pin was made.

| Option | Verdict |
|---|---|
| Keep every expired pin until `SNAPSHOT.UNPIN` | The pin of one interrupted export would fill the page nodes' disks |
| The times in a 0.2.0 log node's manifest | 0.3.0 replaced them, and they would need a field in the protocol for one upgrade |
| The time of the last UUIDv7 in the primary's table, if it was committed after the pin | **Chosen.** The old primary checked it against its clock, to 10 s. An earlier commit may be a year old, and would keep a one-minute pin for a year |
| 24 hours | **Chosen** if there is no such commit. It is logged |

The clocks can only lengthen that time. The rule that such a pin also waits for the log's clock is gone, with the set of pins that it needed.
The two `old_pin_` tests in `clock_steps.rs` replace the two `pin_without_running_time_` ones.
