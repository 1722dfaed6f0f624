# Concurrent transactions of one gevent worker deadlock (open)

- **Found by:** A tester of the connectors.
- **Symptom:** Of four `atomic` views that each wait for I/O, three fail. The write lock is held for 30 s, so a writer on another node fails too.
- **Cause:** The wait for the write lock blocks the thread on which the holder's greenlet must run.
- **Fix:** Not tried. The wheel could first take a lock of its process, which gevent makes cooperative.
- **Test:** `tests/bugs/open/gevent_atomic_blocks_all_writers.py`.
