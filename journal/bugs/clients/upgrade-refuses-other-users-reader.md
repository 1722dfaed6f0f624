# An upgraded application could not attach to another user's node

- **Found by:** A tester of the fix of [other-user-holds-reader-socket](other-user-holds-reader-socket.md), which caused it. No release had it.
- **Symptom:** An application with its own user and its own copy of the cluster file attached with 0.5.0, and not with the new library.
- **Cause:** The node's user was neither root, nor the reader's, nor the owner of one of its files.
- **Fix:** Without TLS, the reader also accepts the user who listens at the node's TCP address, which `/proc/net/tcp` shows. That user can already pose as the node to every other client.
- **Cost:** With TLS, the port proves nothing without a TLS handshake, so this set-up still needs the changelog's upgrade step. Accepting any user who proves a token would let a reader pose as the node again.
- **Test:** `tests/bugs/fixed/upgrade_refuses_other_users_reader.py`.
