# The saved frames' checksum had about 32 bits

The project's own record showed it: `miss-path-cost.md` traded XXH3 for a home-made NH step. A test then built a page in which two flipped
bits leave the sum unchanged. It was not shown on a running compute.

**Cause.** Each word's hash multiplied its two keyed halves, which is linear in one half for a given other.

**Fix.** The sum of XXH3 hashes of 64-byte blocks, each with its own seed. A small change still updates it in constant time.

**Test.** `two_flipped_bits_do_not_cancel`.

**Cost.** The cache file has version 4, so the first start after the upgrade is cold. `miss-path-cost.md` measured 0.6 to 0.8 us a miss for such a checksum.
