# The Rust client's read ended after its deadline

- **Found by** a comparison of the documents (CON16): P4 says that a read fails by its deadline.
- **Cause:** the node got the whole timeout, and the client then waited 50 to 70 ms for the node's error.
- **Fix:** the read has a timer at its deadline. The node gets 50 ms less, and at least three quarters.
- **Test:** `a_read_whose_node_does_not_answer_ends_by_its_deadline`, which was 57 ms late.
- **Cost:** a timer for each read, not measured. A read can fail up to 50 ms before its deadline.
