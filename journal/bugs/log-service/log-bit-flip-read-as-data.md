# Two flipped bits on a log disk were returned as page data

The log service's tester found it. Under lag, 2 of 12 pages were wrong, and an `ADD` made that permanent.

**Cause.** A read of one patch cannot verify its frame, and the index kept only 16 bits of the patch's CRC-32C.

**Fix.** It keeps all 32. Coarser spans, as the report proposed, would have kept the entry's size, but a fold could then no longer skip the overwritten
patches of a hot balance.

**Test.** `tests/bugs/fixed/log_bit_flip_read_as_data.py`.

**Cost.** An index entry has 18 bytes instead of 16, so the sizing rule rises from 22 to 24 bytes a change. Speed was not measured.
