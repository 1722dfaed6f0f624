# A NUL truncated a script

- **Found by:** The SQLite tester.
- **Symptom:** `porthold_execute` committed only the debit of a transfer.
- **Cause:** `Call::get_text` ignored the value's length.
- **Fix:** Scripts and paths with a NUL are refused.
- **Test:** `refuses_a_script_with_a_nul`.
- **Cost:** Not measured.
