# SQLite 3.39 to 3.47 opens no database

- **Found by:** the tester of SQLite modules. It is a regression of [omit-trace-skips-statement-checks.md](omit-trace-skips-statement-checks.md): the script passes without that fix.
- **Promise:** SQLite 3.39 or later is supported.
- **Symptom:** With default settings, every open fails with "this SQLite cannot trace statements". That holds for conda-forge's 3.39.4, 3.42.0, 3.43.2, 3.44.2, 3.45.3, 3.46.1 and 3.47.2,
  and for apsw 3.39.4 and 3.44.2. Debian's 3.40.1, which CI uses, has `SQLITE_OMIT_LOOKASIDE` and opens.
- **Cause:** `Flag::locate_bit` sets `query_only` to 1, 0, 0, 1, 1, 0. Bit 1 of a counter follows that pattern too. On 3.45.3 the candidates are the flag, at offset 48, and
  bit 1 at offset 424, which disappears with lookaside off. `query_only` used to be optional, and is now required. Later versions escape only by the counter's values.
- **Fix:** The sequence has runs of one to four equal values, which no bit of a counter follows. Thirteen conda-forge builds from 3.39.4 to 3.54.1 then opened, with statement checks.
- **Test:** `tells_a_flag_from_the_bits_of_a_counter`, and `tests/bugs/manual/older_sqlite_is_refused.py`, which needs a SQLite that CI does not install.
