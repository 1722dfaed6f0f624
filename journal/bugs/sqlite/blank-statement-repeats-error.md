# A blank statement raised the previous error again

- **Found by:** a test of the wheel on Python 3.13.
- **Symptom:** `cursor.execute("")` after a failed statement raised that statement's error.
- **Cause:** The sqlite3 module does so by itself, on a local database too, once it has cached the empty statement.
- **Fix:** The wheel's cursor ignores a database error of a statement that has only comments and semicolons.
- **Test:** `test_blank_statement_repeats_no_earlier_error`, which can fail only on Python 3.12 or later.
- **Cost:** None.
