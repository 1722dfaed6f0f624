# A rewrite with no space blocked the merge that would free it

**Found from** [a tester's lead](../../leads/tester-record.md), and confirmed on a simulated disk only.

**Cause.** A run with a damaged index was always rewritten first. Each failure barred larger merges for 10 s, and then the rewrite was first again.

**Fix.** A rewrite goes first only if the run fits in the free space. Otherwise it comes last, and only if its folded size fits.

**Test.** `a_rewrite_without_space_does_not_block_a_collection`.

**Cost.** None.
