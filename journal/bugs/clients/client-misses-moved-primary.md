# A running client never found a primary at a new address

The clients' tester found it: a replica was added again under its name at another address, and promoted. Every later commit of a running Rust client failed.

**Cause.** The fix of `client-of-copy-commits-to-original.md` made `CLUSTER.NODES` prefer the listing node's cluster file, which had the old address.
The client also replaced a working address with the listed one.

**Fix.** The primary is listed at the address of its claim. A copy names no such address of the original (`unmarked-copy-redirects-to-original.md`).
The client keeps the address of a node that it reaches.

**Test.** `tests/bugs/fixed/client_misses_moved_primary.py`.

**Cost.** None.
