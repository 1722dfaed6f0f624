# A relayed candidate drops holds after a change of log leader (open)

- **Found by:** A tester of the fix for holds behind relays.
- **Symptom:** With seven replicas, the log's leader restarts and a promotion follows before the hold's next renewal. The held LSN then gets `TOOOLD` within its `retention`.
- **Cause:** A new leader has no holds. A compute bridges that with `inherited_holds`, which only a direct status fills, and a relay's child gets none.
- **Fix:** Not tried. A new leader could report its current horizon as held for one `retention`.
- **Test:** `tests/bugs/open/promote_after_log_restart_drops_hold.py`.
