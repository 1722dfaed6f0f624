# Tests at the first open replace version numbers

**Problem.** Three protections depended on SQLite's version. From 3.56 on, the library did not read a connection's tables of collations and modules, since that follows
pointers through private structures. With SQLite 3.55.0 relabelled, default settings then read [an old header](../bugs/sqlite/new-trace-callback-hides-rollback.md),
and [a queued script](../bugs/sqlite/queue-skips-hooks.md) updated no row. From 3.55 on, `sqlite3_serialize` was trusted to report read errors.

| Protection | Test, on a scratch connection | If it fails |
|---|---|---|
| Comparing collations | The table is a well-formed list, and shows a new collation and then its replacement | Each script has its own commit |
| Finding modules | The table is a well-formed list, and has the probe's own module | The open is refused |
| Closing an R-tree's blob | No blob is open after a table of each wrapped module is created, written and read | The open is refused |
| Seeing the pre-update hook | Its field is where both the parser's and the WAL hook's put it | Each script has its own commit |
| Loading the file for `sqlite3_serialize` | None | It is always loaded |

A probe must not crash on an unknown layout. So it has the kernel read each address first, by a write to a pipe, which returns `EFAULT` for a bad one.
The minimum version remains: it says how long the table of functions is, and only refuses.

| Rejected, and not built | Why |
|---|---|
| Refuse every unknown version | Each release of SQLite would stop working programs |
| Compare collations on 21 sample strings, as before | It is the wrong answer above |
| A probe of `sqlite3_serialize` | It needs a second VFS that fails reads, to save one copy of the file |
| Drop a leaking R-tree module instead of refusing | Its users would get "no such module", with no reason |

**Test.** `tests/hosts/test_versions.py` builds SQLite four times as "3.99.0": unchanged, with a field added to `CollSeq`, with one added to `Module`, and with an R-tree whose
`xSavepoint` keeps the blob. All five of its tests fail with release 0.4.0.
