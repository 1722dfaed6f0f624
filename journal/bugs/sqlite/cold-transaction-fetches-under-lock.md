# `BEGIN IMMEDIATE` on a cold cache fetches under the write lock (open)

- **Found by:** `benchmark commits`, which made 164 commits/s from an empty cache.
- **Cause:** The lock is taken before any statement is known, so no dry run can load its pages. Writers then fetch one at a time.
- **Not fixed, and nothing was built.** Taking the lock at the first statement would let a commit pass a `BEGIN IMMEDIATE` that has returned, which applications use as a mutex.
  Giving it up at each miss, as [a stalled holder](isolated-replica-holds-write-lock.md) does, fails the transaction whenever another writer commits. Continuing instead would need the
  transaction's changes rebased, and SQLite's file size and free list change with most commits.
- **Test:** `tests/bugs/open/cold_transaction_fetches_under_lock.py`.
