# The Python wheel

**Problem.** A Python user loaded the extension through `ctypes`, wrote a URI with `autocommit_returning=1`, and saw every cluster error as
"disk I/O error". Django's connection for each request restarted the embedded compute (4 fetches and 30 ms a request), and a reload of gunicorn
stopped the writer for good. `node=` removes the last two; their scripts are now tests in `python/tests/test_example.py`.

The options below were compared by reading, not timed.

| Question | Chosen | Rejected |
|---|---|---|
| Build backend | Hatchling, with a hook that runs the workspace's own release build. The library calls SQLite and not Python, so one `py3-none` wheel suits every version, and CI compiles nothing twice (16 s for the wheel) | maturin needs a PyO3 or cffi binding that nothing would call, and builds one package, whose other features recompile the dependencies. It would give a source distribution and a manylinux tag, which the wheel lacks |
| Loading | `load_extension` where Python has it, and otherwise `sqlite3_auto_extension` through `ctypes` | Either alone: pyenv's builds lack the first, and a statically linked SQLite may export no symbols for the second |
| The reason of an error | `porthold_sqlite_take_error_code` tells whether the thread's last reason belongs to this error | `porthold_last_error()` alone would attach an old reason to a later error. On the failed connection it could also consume a deferred error |
| `RETURNING` in autocommit | The cursor runs it between `BEGIN` and `COMMIT`, and keeps the rows | `autocommit_returning=1` makes an unfetched write look durable |
| Tokens | Two signed cookies, for reads and for writes | With one, the late response to a read replaces the token of a later write. An unsigned token lets any client hold a worker for the whole timeout |
| The default node | The first of this machine whose port is in use, found by a `bind` that never listens | A fixed one leaves a single machine down after a failover. A test connection for each request would fill the table of closed sockets |
| Embedded computes | Only through a URI | As a fallback of `connect`, the second worker would be refused |
