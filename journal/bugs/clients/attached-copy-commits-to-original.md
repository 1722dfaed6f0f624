# A process that attached by a copy's cluster file read and wrote the original

- **Found by:** a tester of the operator's tools, with no fault.
- **Symptom:** With `node=primary` and the cluster file of an unmarked copy, `DELETE` deleted the original's rows. So it did with a marked copy and a file that lacked the new incarnation.
- **Cause:** The socket's name and the handshake had only the database, the incarnation and the node's name, which the two clusters share, like their tokens. The second node only logged that the name was taken.
- **Fix:** The handshake's reply has digests of the node's address and of the three log addresses. A reader accepts a node that has its file's address for the node, or two of its log addresses.
  A node whose name is taken listens at a fallback, so each cluster serves its own readers. See [the design](../../design/attach-address.md).
- **Test:** `attached_copy_commits_to_original`, and `attached_copies_stay_apart` for both orders, a stopped node, aliases and `unix_socket_directory`.
- **Cost:** Protocol version 8. The check needs this release at both ends. A reader whose file differs from the node's in the node's address and in two log addresses is refused.
