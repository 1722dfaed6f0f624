# A second copy of the library made every open fail

- **Found by:** A tester of the SQLite library.
- **Symptom:** The load succeeded, and each later open failed with "the name must be a URI".
- **Cause:** The automatic extension of each copy took the other's file for a local one.
- **Fix:** The entry point does nothing if another copy has registered the VFS, and `register_vfs` fails.
- **Cost:** None.
- **Test:** `tests/bugs/fixed/second_library_copy_fails_every_open.py`.
