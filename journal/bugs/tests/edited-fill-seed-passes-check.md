# A node on an empty directory accepted any `fill_seed`

- **Found by** the tester of the earlier fix: a new replica served other bytes, and then refused the right file.
- **Cause:** with `--create`, or while no log node answered, a node recorded its own values unchecked.
- **Fix:** the first request of each call to the log carries the three keys, and the log refuses others. That covers embedded computes too. A node records them only once another log node has confirmed them, and exits if one differs. Only a log node with `--create` records its own.
- **Test:** `tests/bugs/fixed/edited_fill_seed_passes_check.py`.
- **Cost:** about 50 bytes in each new call, in protocol version 5.
