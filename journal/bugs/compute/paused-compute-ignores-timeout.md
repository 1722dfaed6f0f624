# A resumed compute ran commits whose timeouts had passed

A tester found it: commits with `TIMEOUT 1000` that arrived during a pause of 4 s all ran afterwards.

**Cause.** The age of input was measured only if the previous round began over 30 ms earlier. After a pause, an expired timer starts an empty round
before the runtime has polled the sockets, so the next round took the input for new.

**Fix.** The age is measured in every round for 30 ms after such an interval, and for a connection's first input.

**Tests.** `input_may_be_old_in_every_round_just_after_a_pause`, and `tests/bugs/fixed/paused_compute_ignores_timeout.py`.

**Cost.** One `getsockopt` for each turn in those 30 ms. The kernel reports only the age of a socket's newest data, so a pipeline still counts from its last packet.
