# A one-shot `SIGBUS` handler looped

- **Found by:** a tester of the clients.
- **Symptom:** An engine whose crash handler has `SA_RESETHAND` spun forever on its own fault.
- **Cause:** The library's handler called it directly, and ignored its flags and its mask.
- **Fix:** The library's handler is installed with the previous mask and flags, and a one-shot action runs once.
- **Test:** `one_shot_sigbus_handler_loops`.
- **Cost:** None.
