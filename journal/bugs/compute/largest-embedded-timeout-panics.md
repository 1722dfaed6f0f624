# The largest timeout panics in the embedding library

**Found by** the tester of handles. `ClusterHandle::open` documents errors, and no panic.

**How it showed.** With `timeout = Duration::MAX`, `open_blocking` panicked. A timeout of 100 years works, and so does `Duration::MAX` in `ClientOptions`.

**Cause.** `ClusterHandle::open` and `BlockingCompute::create_deadline` add the timeout to the current instant without a bound.

**Fix.** Both use the client's `compute_deadline`, now in `porthold-core`, which counts a longer timeout as a year.

**Test.** `embedded_compute_accepts_the_largest_timeout`.
