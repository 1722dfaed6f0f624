# After a restore, an alias gives a process a second compute

- **Found by:** the upgrades' tester, in `ce456a9`.
- **Promise:** A connection in the primary's process sees every acknowledged commit. After a restore, an application only has to open new connections.
- **Symptom:** A process named the nodes both `localhost` and `127.0.0.1`, and kept one reader open across a restore. A new reader then missed 50 of 50 commits of its new primary.
- **Cause:** The old compute's slot still has the gaps of the lost history, so `reaches_same_log_blocking` takes the alias for a copy, and it gets a second slot.
  The next open by the first name matches the old slot's addresses, and `open_store` starts another compute there without comparing the other slots.
- **Fix:** `open_store` removes the slot of a stopped compute, and searches again. It costs nothing.
- **Test:** `tests/bugs/fixed/restore_hides_alias.py`.
