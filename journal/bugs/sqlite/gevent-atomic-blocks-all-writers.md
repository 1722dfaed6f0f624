# Concurrent transactions of one gevent worker deadlocked

- **Found by:** a tester of the connectors.
- **Symptom:** Of four `atomic` views that each wait for I/O, three failed. The write lock was held for 30 s, so a writer on another node failed too.
- **Cause:** The wait for the write lock blocks the thread on which the holder's greenlet must run.
- **Fix:** Before a statement that can write, the wheel waits until no other greenlet of its thread has written in an open transaction, with primitives that gevent patches (`_greenlets.py`). Threads do not wait for each other there, so their commits still overlap. Rejected: retries with no busy timeout lose the position in the lock's queue, and a busy handler that yields switches stacks inside SQLite.
- **Test:** `gevent_atomic_blocks_all_writers` and `greenlets_take_turns_with_write_lock`.
- **Cost:** The first waiter polls each millisecond. The wheel judges by the SQL's text, so a write to a temporary table takes a turn too. Without the wheel, the deadlock remains, as on a local file.
