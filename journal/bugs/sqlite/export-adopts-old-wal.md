# An export adopts the WAL of a deleted file

**Found by** the tester of libraries. It breaks "writes the database to a new local file".

**How it showed.** A program changed an exported file in WAL mode and exited without closing it. The file was deleted and exported again.
The export succeeded, and the new file showed the program's balance of 0 instead of the database's 7. `VACUUM INTO` gave 7.

**Cause.** `export_file` checks only its own path. SQLite deletes a leftover `-wal` or `-journal` file beside an empty database, and applies it to any other.

**Fix.** The export is refused if either file exists and is not empty. It deletes neither, since they may belong to a file that was moved.

**Test.** `export_refuses_a_path_with_a_leftover_journal`, and `tests/bugs/manual/export_adopts_old_wal.py`.
