# Tagged pin lists bypassed the port's memory limit

The clients' tester found it. With 1,000 pins, under 1 MiB of unread `SNAPSHOT.LIST` requests grew a replica by 1.5 GiB.

**Cause.** A control command reserved nothing for its reply, and tagged ones all start at once.

**Fix.** It reserves its longest reply, as a read does.

**Test.** `tests/bugs/fixed/tagged_pin_lists_exceed_buffer_limit.py`.

**Cost.** Each running `SNAPSHOT.LIST` counts as 73 KiB.
