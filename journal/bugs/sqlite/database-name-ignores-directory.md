# A database's name ignored its directory

- **Found by:** the computes' tester, from a lead of the SQLite tester.
- **Promise:** A cluster holds one database, and any other name is refused.
- **Symptom:** A `DELETE` through `file:staging/bank` emptied the table of `file:production/bank`, on the same cluster.
- **Cause:** `open_file` in `ffi/vfs.rs` removes the prefix `porthold:<number>/` by taking the text after the last slash.
- **Fix:** The name is the whole path, without `.` components. If that exceeds 64 bytes, a checksum stands for the directory. Earlier releases recorded only the last component, so a recorded name without a directory still accepts any, and commits keep the recorded name.
- **Cost:** Every process must give a new database the directory of its first commit. A name whose last component has more than 55 bytes can lose its directory.
- **Test:** `name_includes_the_directory_of_the_first_commit`, and `tests/bugs/manual/database_name_ignores_directory.py`.
