# `sqlite3_serialize` used a wrong page size

- **Found by:** The SQLite tester.
- **Symptom:** A new connection's image was corrupt unless pages had 4096 bytes.
- **Cause:** The VFS answered SQLite's unlocked read of the header with zeros.
- **Fix:** The open loads the header from a snapshot.
- **Test:** `tests/bugs/fixed/serialize_wrong_page_size.py`.
- **Cost:** One more page read for each open. Not measured.
