# `ATTACH` and `VACUUM INTO` took a cluster's URI for a local file

- **Found by:** a review of the manual's caveats.
- **Symptom:** On a local database, `VACUUM INTO 'file:bank?dir=data&role=primary'` succeeded, and wrote the local file `bank`.
- **Cause:** An attached file uses its connection's VFS, so the library was never called.
- **Fix:** The library wraps `xOpen` of the `unix` VFS, and refuses the names that it already refused in an open. A new default VFS was rejected: connections that are already open keep the old one, and the shell's is such a connection.
- **Test:** `refuses_a_mistaken_uri_in_a_local_connection`, and `tests/bugs/manual/attach_without_vfs_writes_local_file.py`.
- **Cost:** One pointer in SQLite's own VFS object is replaced, which its manual advises against. A connection on another VFS is not covered.
