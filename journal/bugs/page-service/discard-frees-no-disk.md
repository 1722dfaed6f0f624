# Discarded pages kept their disk space

**Found by** a check of other systems' bug reports. Discarding 300 MiB freed nothing until as much was written again.

**Cause.** The merge policy counted only the sizes of runs, and a discard is a few bytes.

**Fix.** The policy samples 64 block keys of each run, and merges once half of the bytes are discarded at the horizon.

**Test.** `frees_discarded_pages_with_no_later_write`.

**Cost.** One more merge after a large discard. Not measured.
