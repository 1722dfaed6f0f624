# `sqlite3_serialize` kept an old page size

- **Found by:** the [tester of libraries](../../leads/tester-libraries.md), after a `VACUUM` that timed out. It needs no fault: another connection's `VACUUM` does the same.
- **Symptom:** After a `VACUUM` that changed the page size, the image had the wrong length, with no error.
- **Cause:** The call takes the page size before it locks the file, and multiplies it by the new page count. By the source, a local file does the same.
- **Fix:** The file notes SQLite's page size as the call compiles its pragma, and fails the call's lock if the size has changed since. SQLite has the new size by then, so a second call succeeds.
- **Rejected:** comparing with the file's header at the first lock. SQLite would never learn the new size, and every retry would fail.
- **Test:** `serialize_returns_no_image_with_an_old_page_size`.
