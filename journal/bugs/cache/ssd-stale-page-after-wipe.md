# The SSD tier served a stale page after a wipe

**Found by** the simulation, in one of the first 2,940 seeds that had the tier. No release had the bug.

**Cause.** The tier admits an image only if it is exact at the store's position or later, so that every later change is still to come. A wipe returned
the store to LSN 0. The image of an old snapshot then passed that test, although the queue had already handed over the page's later changes.

**Fix.** The queue tracks the LSN above which it has every change. A store below that catches up first, which for an empty one is a jump.

**Test.** `image_of_an_old_snapshot_that_is_loaded_right_after_a_wipe_is_not_taken_for_current`. The tier's model test now wipes too.
