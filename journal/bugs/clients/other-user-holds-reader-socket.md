# Another user could block attached readers, or pose as their node

- **Found by:** a review. The manual stated it as a limit.
- **Symptom:** A user who bound the abstract socket while the node was down kept every reader out until the node's next start. With the readers' token, or in a cluster with none, it could supply pages.
- **Cause:** An abstract name has no owner, and a shared token cannot tell a node from a reader.
- **Fix:** A reader asks the kernel for the listener's user, and sends nothing unless that is root, its own user, or the owner of its cluster file or credentials directory.
  The node listens at an unpredictable fallback if its name is taken. See [the design](../../design/attach-address.md).
- **Test:** `other_user_holds_reader_socket`.
- **Cost:** A node whose user owns neither needs `unix_socket_directory`. A reader's first connection, and each one after a failure, reads `/proc/net/unix`.
  An attach and detach took 0.38 to 0.44 ms of the reader's CPU instead of 0.29 to 0.30, and 0.9 to 1.2 ms instead of 0.25 to 0.31 beside 1,024 other sockets (three alternating runs of 200).
  Clones and forked children of an attached reader skip the search while the node has its default name.
