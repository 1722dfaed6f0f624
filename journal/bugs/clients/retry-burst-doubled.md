# A burst of refused reads got twice the retries

`97b2f54` moved the cache to the shared request policy, and raised the bound of `refusals_shrink_the_limit_and_retries_are_bounded` from 532 fetches to 566.
The reviewer of the tests found the old bound right.

**Cause.** Retries got the cap of 256 that hedges need for a paused node. Their own had been 32.

**Fix.** Each budget has its own cap. The share of 10% is unchanged.

**Test.** That test, with 532 again. Without the fix the count is 566.

**Cost.** In a burst of `OVERLOADED`, a compute's worker or a Rust client reports the refusal after 32 saved retries instead of 256.
