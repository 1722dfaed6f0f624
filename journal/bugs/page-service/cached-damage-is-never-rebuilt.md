# A run that was damaged only in the kernel's cache was set aside without end

**Found by** the page service's tester, before a release. After one wrong bit from the device, the copy went to `loading` 25 times and never served the page.

**Cause.** A run that was set aside was verified on the device and taken back, while fetches read the cached damage again.

**Fix.** Before a run is taken back, it is evicted from the kernel's cache, and verified through that cache too.

**Test.** `tests/bugs/fixed/cached_damage_is_never_rebuilt.py`, which needs a loop device.

**Cost.** Taking a run back reads it twice.
