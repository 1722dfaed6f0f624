# The tester of SQLite modules

Tested at 38266bf: the changes of e740b0a, 1f671c4 and 1eb8704.

## What held

- About 95,000 random operations on `rtree`, `rtree_i32`, `geopoly` and plain tables, on three connections with cursors, savepoints and conflicts, compared with a local WAL file.
  The same seeds ran on 16 builds from 3.39.4 to 3.55.0, Debian's and conda-forge's with lookaside off. No rows differed, and nothing crashed. Three seeds differ in a `database is locked`: see below.
- Each of those runs began with eight concurrent first opens. With apsw, the connection that had loaded the library was closed first.
- `porthold_token()` as a transaction's first statement, in a temporary table's `INSERT`, under an authorizer and with an attached database, once each.
- After a commit that timed out under an open cursor, the header is refused, and the connection works once the cursor closes.
- Three older scripts of moved clusters and copies pass. 1eb8704 was otherwise only read.

## Leads

- A cursor on a temporary R-tree is open across the end of a transaction that read the main database, and another connection commits. The next read got `database is locked`, where a local file answers. It predates these changes.
- In two seeds only the local file answered `database is locked`. One was examined: it predates these changes, and probably follows a commit that changed no byte.
- An automatic extension that leaves `BEGIN` open now fails every open, probably since the probe table gets no `xSync`.
- By the source, `query_only` can fail a full-text flush after a change of the trace callback, as in [refused-flush-loses-fts-terms.md](../bugs/sqlite/refused-flush-loses-fts-terms.md).
- CI runs only the bundled SQLite and Debian's, which has no lookaside.
- Not run: `dlclose`, exports, and a `WriterQueue` on a connection that inherits `consistency=latest`.
