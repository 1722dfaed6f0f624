# A database's name ignored its directory

- **Found by:** the computes' tester, from a lead of the SQLite tester.
- **Promise:** A cluster holds one database, and any other name is refused.
- **Symptom:** A `DELETE` through `file:staging/bank` emptied the table of `file:production/bank`, on the same cluster.
- **Cause:** `open_file` in `ffi/vfs.rs` removes the prefix `porthold:<number>/` by taking the text after the last slash.
- **Test:** `tests/bugs/open/database_name_ignores_directory.py`.
