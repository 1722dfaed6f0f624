# An automatic extension's transaction fails every open

- **Found by:** the tester of SQLite modules. It is a regression of [omit-trace-skips-statement-checks.md](omit-trace-skips-statement-checks.md).
- **Symptom:** If an automatic extension leaves `BEGIN` open, no database opens.
- **Cause:** It runs on the scratch connection too. The probe table then gets no `xSync`, so the state of the virtual tables is not located.
- **Fix:** The scratch connection rolls back first.
- **Test:** `locates_the_trace_fields_after_an_automatic_extension_began_a_transaction`.
