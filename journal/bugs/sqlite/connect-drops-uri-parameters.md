# `Database::connect` drops the URI's parameters

**Found by** the tester of libraries. It breaks the promises of `lsn` and `consistency=latest`, in the manual's own way to connect from Rust.

**How it showed.** After `Database::open` with `lsn`, a connection from `connect()` read the current balance instead of the one at that LSN.
With `consistency=latest` and paused replay, it read a balance that an acknowledged commit had replaced. Neither gave an error.

**Cause.** `Handle` keeps no `ConnectionOptions`, and `get_uri` has only `handle`. By the code, `timeout_ms`, `autocommit_returning`,
`allow_export` and a primary's `mode=ro` are dropped too.

**Fix.** `get_uri` includes the connection parameters of `Database::open`, under the prefix `handle_`, so that appended ones still replace them.
Repeating the plain names failed: `sqlite3_uri_parameter` returns only the first value.

**Test.** `connections_of_a_database_have_the_parameters_of_its_uri`, and `tests/bugs/manual/connect_drops_uri_parameters.py`.
