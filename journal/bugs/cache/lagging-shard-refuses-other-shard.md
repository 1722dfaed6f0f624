# Waits for one shard got another's reads refused

**Found by** the cache's tester, with `roll_forward = false`: 100 of 100 reads of a healthy shard got `OVERLOADED`.

**Cause.** One count of waits, and one stalled state, covered all shards. So did the limit on copies of the tail.

**Fix.** Each shard has its own stalled state, and may always use an equal share of the waits, and of 4 MiB of copies.

**Test.** `a_stalled_shard_refuses_no_wait_for_another`, and `tests/bugs/fixed/lagging_shard_refuses_other_shard.py`. `copies_of_the_tail_for_one_shard_refuse_no_read_of_another` covers the share of copies.

**Cost.** With several shards, the waits can approach twice their limit, and the copies exceed theirs by 4 MiB.
