# With no primary, a writer ignored interrupts

- **Found by:** A tester.
- **Symptom:** A script ended 9.7 s after `sqlite3_interrupt`, and a plain write waited twice its `busy_timeout`.
- **Cause:** `request_grant` repeated its caller's whole wait, with a clock that started after the first.
- **Fix:** One wait returns `Unreachable` to its caller, whose loop has one deadline. The loop of a script checks the interrupt.
- **Test:** `tests/bugs/fixed/missing_primary_ignores_interrupt.py`.
- **Cost:** None.
