# Writers on a lagging replica fail each other (open)

- **Found by:** a tester of the write lock's fixes.
- **Symptom:** With replay 2.5 s behind, about a fifth of three local writers' transactions failed. None did before the fix that makes a slow holder give up the lock. No result was wrong.
- **Cause, by reading:** The holder yields although only its own replica's writers wait, and loses its position in the queue.
- **Fix:** Not tried. Yield only to a writer of another node.
- **Test:** `lagging_replica_fails_own_writers`, which is expected to fail.
