# The frames' checksum is a CRC-64

A frame in shared memory carries a checksum, so that a restarted node can tell whether it is intact. 0.4.0 summed the XXH3 hashes of its 64-byte
blocks, after [a faster hash proved weak](../bugs/cache/saved-frame-checksum.md). That was the hottest function of a replica under the main job, at 7.7% of
its samples and 1.0 us a query. A prototype that computed a CRC-64 of each fetched page instead, and ignored changes, saved 0.6 us a query.

The best of 200 batches, for 8 KiB in the first-level cache, on a busy Intel Emerald Rapids machine:

| Checksum | ns | A change of 64 bytes reads |
|---|---|---|
| XXH3 of 64-byte blocks, with a hashed index as the seed (0.4.0) | 1,170 | One or two blocks |
| The same, with a table of seeds | 912 | The same |
| Blocks of 128 bytes | 945 | The same |
| Blocks of 512 bytes, with `twox-hash` and AVX2 | 696 | 512 bytes or more |
| One XXH3 of the page | 330 | The page |
| **CRC-64/NVME, with `crc-fast`** | 130 | The changed bytes |

Without AVX-512, `crc-fast` multiplies 128 bits at a time. Zen 3 can multiply 256, so there a loop of our own folds the page to 128 bytes, and the library finishes.
On a quiet Zen 3 machine, 0.4.0's checksum took 1,225 ns, the library's CRC 646, and that loop 330.

A CRC is linear. A change alters it by the difference between the CRCs of the old and the new bytes, times a power of x for the bytes that follow.
That takes one multiplication of polynomials, by a table's entry. The library's `checksum_combine` builds its factor at each call, so the cache has its own.

The check is no weaker for accidental damage. It misses random damage once in 2^64, as before, and it finds every burst of up to 64 bits and every
pair of flipped bits, which a hash does not promise. Neither resists an attacker who can write the file.

The saved cache has version 5, so the first start after the upgrade is cold.
