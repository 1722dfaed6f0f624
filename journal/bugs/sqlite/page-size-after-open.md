# `PRAGMA page_size` gave 4096 after an open

- **Found by:** The project's journal.
- **Symptom:** As a first statement, it gave 4096 for any database.
- **Cause:** See `serialize-wrong-page-size.md`.
- **Fix:** The open loads the header from a snapshot.
- **Test:** `new_connection_knows_the_page_size`.
- **Cost:** Not measured.
