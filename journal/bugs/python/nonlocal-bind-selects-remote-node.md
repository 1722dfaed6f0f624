# `ip_nonlocal_bind` selected a remote node

- **Found by:** The tester of earlier leads.
- **Symptom:** `porthold.connect` chose another machine's node, and failed.
- **Cause:** A successful `bind` counted as proof of a local address.
- **Fix:** The address also needs a local route, which a UDP `connect` tests without sending.
- **Test:** `tests/bugs/fixed/nonlocal_bind_selects_remote_node.py`.
- **Cost:** One more socket for each node, once for each cluster file.
