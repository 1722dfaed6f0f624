# An embedded primary acknowledges writes past the last page

**Found by** the tester of handles. A confirmed commit cannot be read back.

**How it showed.** The manual says that `page_count` "may be `u64::MAX`". With that value in `ClusterHandle::config`, a `Write` to page 390,000,000 of a real cluster
returned an LSN. A new replica then got `page 390000000 is not in shard 0 of 390000000 pages`.

**Cause.** The log checks the cluster file's `page_count`, and commits check that of `ComputeConfig`. `ClusterHandle::open` does not compare the two.

**Fix.** `open` limits `page_count` to the cluster's, so that commit gets `Invalid`. To refuse the open would break programs that set `u64::MAX` and stay in range.

**Test.** `embedded_primary_refuses_a_page_past_the_page_count_of_the_cluster`.
