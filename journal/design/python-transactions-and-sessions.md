# Transactions and sessions in the Python wheel

**Problem.** A tester found 14 losses and wrong answers in the wheel ([bugs/python](../bugs/python)). SQLite takes an I/O error for a broken disk and
rolls back, but here that error is routine. The Django session was recorded in three places, and each missed some reads.

The options were compared by reading. Only the chosen design was timed.

| Question | Chosen | Rejected |
|---|---|---|
| A lost transaction | Every call passes through `Connection._run_call`, which compares the application's transaction with SQLite's | A check in Django's engine leaves plain Python and SQLAlchemy. The library cannot see `INSERT OR ROLLBACK` |
| A commit of it | Fails and ends it, as in PostgreSQL | SQLAlchemy sends no rollback after a failed commit, so its connection would stay refused |
| An unfinished cursor | Its rows are buffered when the connection next needs a snapshot | `can_use_chunked_reads = False` leaves raw cursors, and buffers every export. Closing cursors between requests leaves loops |
| Cookies | One name for each token, with a 72-bit signature, so 180 fit in a header of 8 KB | With fixed names, the last response wins. `Cache-Control: private` on each response would disable page caches |
| Streaming bodies | A cookie makes the client's later requests read at the log's end | No request can know that the stream has ended, so that cookie is never deleted. Reading at a recorded token would hold one snapshot for the whole stream |
| Pool threads | They join every request in progress | Patching `ThreadPoolExecutor` would miss other pools |
| When the token rises | At each transaction's end, and at rows in a transaction outside `atomic` | At each statement, a write transaction would wait for all earlier commits |

**Cost.** CPU microseconds on a busy machine, for three alternating runs of one process on one node, with the same library:

| Operation | Before | After |
|---|---|---|
| `execute` and `fetchall` of one row by key | 5.9, 3.8, 5.1 | 10.6, 9.9, 8.8 |
| One row of an iteration over 100,000 | 0.72, 0.48, 0.81 | 0.88, 1.33, 0.91 |
| Django's `objects.get(id=5)`, read-only | 181, 182, 308 | 245, 355, 242 |

The last row is too noisy for a ratio. Each query outside a transaction now runs two more statements, for the token.
