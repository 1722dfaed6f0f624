# A dead third copy blocked truncation

**Found by** a check of other systems' bug reports. With `--copies 3` and one copy down, the log grew although two copies held it.

**Cause.** Truncation took the minimum over every page node.

**Fix.** A copy that has been silent for 10 s does not count if two others of its shard are ahead. One that is up always counts, so that a rebuild can finish.

**Test.** `ignores_a_copy_only_if_it_is_down_and_two_others_are_ahead`, and `tests/bugs/fixed/dead_third_copy_blocks_truncation.py`.

**Cost.** A third copy that returns after `log_retention` rebuilds from a peer instead of the log.
