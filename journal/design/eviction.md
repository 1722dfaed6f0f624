# Eviction: LRU with a self-tuned bonus for frequency

## Problem

The policy must resist scans, follow a moving hot set and never miss over 2% more than LRU, while a
hit takes no lock and normally writes nothing.

## First attempt: S3-FIFO

It fits the hit path (a two-bit counter that saturates) and leads published comparisons, so it was
built first. On skewed, stable traces it missed 9 to 18% less than LRU. On traces where recency is what
matters it missed up to 100% more (the textbook version, 137%). SIEVE and a fixed-window W-TinyLFU were
worse still. Wrong guess: that a ghost queue is enough to track a moving hot set. It costs every new
hot page a second miss, which doubles the misses when LRU has only compulsory ones.

## What ships

No fixed policy meets the bound, so the policy has one parameter and measures it.

1. A frame records the tick of its last read, and in how many ticks it was read. A tick is 1/64 of the
   capacity in insertions. So a hit writes only once a tick, and never when nothing misses.
2. The victim has the lowest tick plus bonus. Weight 0 has no bonus and is LRU to within a tick; CLOCK
   was not tried, since it is not that close. Weights 1 and 2 favor frequency more and more.
3. Three shadow caches, one for each weight, run on a hash sample of the pages (about 2,048 frames
   each). The cache starts at weight 0 and moves only for a gain of 1.5% a step.
4. Pages of a detected sequential scan go first at every weight. The simulation below does not use
   this, so its scan rows understate the cache.

Four more shadows at other sizes give the miss-ratio estimates for sizing a cache, at no further cost
to hits. They were checked with `porthold bench --set cache_size=SIZE --set commits_per_second=200 --set
queries_per_second=3000 --set warmup=20s --set duration=8s`, one run for each size. Miss ratios, in percent:

| Size | Measured | Estimated by a cache of 1/4 the size | 1/2 | 2x | 4x |
|---|---|---|---|---|---|
| 32 MiB | 30.2 | | | 29.7 | 29.7 |
| 64 MiB | 27.2 | | 26.7 | 27.0 | 28.4 |
| 128 MiB | 24.4 | 23.9 | 23.9 | 25.4 | 27.9 |
| 256 MiB | 22.7 | 21.6 | 21.6 | 24.5 | |
| 512 MiB | 21.3 | 19.8 | 19.9 | | |

## Results

`cargo run --release -p eviction` in `experiments/`. Six million reads a trace. Misses relative to LRU.

| Trace | Pages | LRU miss ratio | Porthold | Weight 0 | Weight 1 | Weight 2 | S3-FIFO | SIEVE | W-TinyLFU | Belady |
|---|---|---|---|---|---|---|---|---|---|---|
| payments | 5000 | 0.347 | -18.0% | -0.1% | -7.3% | -18.0% | -17.5% | -16.6% | -17.5% | -28.4% |
| payments | 20000 | 0.272 | -19.1% | -0.1% | -8.8% | -19.4% | -18.0% | -17.0% | -18.2% | -31.3% |
| payments | 100000 | 0.188 | -12.7% | -0.1% | -9.5% | -14.2% | -11.7% | -11.6% | -12.4% | -26.3% |
| zipf 0.8 | 5000 | 0.851 | -8.8% | -0.0% | -2.8% | -8.9% | -11.6% | -10.4% | -11.8% | -20.0% |
| zipf 0.8 | 20000 | 0.762 | -13.0% | -0.0% | -4.3% | -13.2% | -13.2% | -11.6% | -14.0% | -25.7% |
| zipf 0.8 | 100000 | 0.606 | -13.9% | -0.1% | -6.8% | -14.5% | -12.9% | -11.4% | -14.9% | -33.7% |
| uniform | 5000 | 0.967 | +0.0% | +0.0% | +0.0% | +0.0% | -0.0% | +0.0% | -0.0% | -21.9% |
| uniform | 20000 | 0.867 | -0.0% | -0.0% | +0.0% | -0.0% | -0.0% | -0.0% | -0.0% | -38.4% |
| uniform | 100000 | 0.341 | -0.0% | -0.0% | -0.0% | +0.0% | -0.1% | +0.1% | -0.0% | -65.4% |
| zipf with scans | 5000 | 0.606 | -7.2% | -0.0% | -4.0% | -7.9% | -9.5% | -9.1% | -9.7% | -16.4% |
| zipf with scans | 20000 | 0.528 | -7.5% | -0.0% | -2.4% | -8.0% | -8.9% | -8.3% | -9.2% | -16.8% |
| zipf with scans | 100000 | 0.475 | -10.5% | +0.0% | -5.5% | -11.5% | -8.2% | -12.3% | -13.9% | -21.1% |
| loop | 5000 | 1.000 | +0.0% | +0.0% | +0.0% | +0.0% | +0.0% | +0.0% | -13.8% | -16.6% |
| loop | 20000 | 1.000 | +0.0% | +0.0% | +0.0% | +0.0% | -49.5% | +0.0% | -60.1% | -66.3% |
| loop | 100000 | 0.005 | +0.0% | +0.0% | +0.0% | +0.0% | +0.0% | +0.0% | +0.0% | +0.0% |
| jumping zipf | 5000 | 0.385 | -9.9% | -0.1% | -8.6% | -9.1% | -11.7% | +2.0% | -8.3% | -32.2% |
| jumping zipf | 20000 | 0.264 | +0.2% | -0.1% | -1.5% | +16.5% | +7.4% | +29.3% | +22.8% | -22.3% |
| jumping zipf | 100000 | 0.205 | +0.0% | +0.0% | +0.3% | +28.3% | +17.9% | +25.4% | +67.6% | +0.0% |
| jumping uniform | 5000 | 0.691 | -0.0% | -0.0% | +0.4% | +3.8% | +1.2% | +15.4% | +9.8% | -50.7% |
| jumping uniform | 20000 | 0.053 | +1.3% | +1.3% | +101.6% | +582.2% | +136.9% | +560.3% | +658.4% | +0.0% |
| jumping uniform | 100000 | 0.053 | +0.1% | +0.1% | +28.8% | +71.8% | +13.6% | +84.1% | +664.6% | +0.0% |
| sliding window | 5000 | 0.670 | +0.0% | -0.0% | +0.2% | +5.4% | +0.6% | +21.3% | +7.0% | -53.2% |
| sliding window | 20000 | 0.052 | +0.0% | +0.0% | +101.4% | +453.9% | +41.2% | +361.8% | +588.1% | -0.2% |
| sliding window | 100000 | 0.052 | +0.1% | +0.1% | +0.3% | +0.6% | +0.1% | +17.3% | +190.8% | +0.0% |
| read latest | 5000 | 0.633 | -1.3% | -0.0% | -1.4% | +15.6% | -2.9% | +34.1% | +26.0% | -50.6% |
| read latest | 20000 | 0.158 | -0.1% | -0.1% | +43.7% | +252.5% | +24.2% | +183.2% | +312.8% | -35.1% |
| read latest | 100000 | 0.103 | +0.1% | +0.1% | +1.9% | +16.3% | +0.6% | +20.1% | +371.7% | -0.0% |
| recency | 5000 | 0.621 | -6.2% | -0.1% | -6.2% | +6.6% | -4.6% | +29.1% | +13.4% | -44.9% |
| recency | 20000 | 0.318 | -0.0% | -0.0% | +10.9% | +65.4% | +32.1% | +81.8% | +101.7% | -5.0% |
| recency | 100000 | 0.302 | +0.0% | +0.0% | +0.0% | +24.0% | +7.5% | +21.5% | +89.7% | +0.0% |
| read twice | 5000 | 0.816 | -0.0% | -0.0% | +0.1% | +3.3% | -0.0% | +16.2% | +18.8% | -38.7% |
| read twice | 20000 | 0.501 | +0.0% | +0.0% | +2.1% | +63.5% | +61.9% | +64.4% | +91.2% | +0.0% |
| read twice | 100000 | 0.501 | +0.0% | +0.0% | +0.0% | +10.5% | +0.0% | +24.5% | +79.7% | +0.0% |

## Limits

- The traces are generated. No production trace was available.
- A loop larger than the cache gains nothing here, where S3-FIFO and W-TinyLFU keep part of it.
- A range that is scanned repeatedly and fits the cache can take two passes to become resident when the
  cache is full of other pages. That is the price of evicting scans first.
- Below 1,024 frames the sample is too small, and the cache stays on LRU.
