# Running computes did not use an added page copy

**Found by** the tester who checked a record of requests. `status` showed a third copy as `running`, but commits failed once the other two stopped.

**Cause.** A compute's page client had the copies of its start, and `SIGHUP` changed only their addresses.

**Fix.** `SIGHUP` adds an endpoint to the shard's dispatchers for each new copy.

**Test.** `tests/bugs/fixed/added_page_copy_is_unused.py`, which now requires the commit to succeed.

**Cost.** A removed copy is still dialed until a restart, and at most 16 can be added to a shard. Until they restart, log nodes keep no records for the new copy.
