# The Rust client paid into another database

The clients' tester found it. Two cluster files from `init` have the same ports. With only the second database running, `Client::open` on the
first file committed to the second.

**Cause.** The handshake compared only the node's name, and every cluster has the same names.

**Fix.** `INFO` reports `database`. Every connection, a reconnection too, compares it with the cluster file's, or with the first that the
client saw. A client that starts from seeds has nothing else to compare with.

**Test.** `refuses_another_database_that_has_taken_the_address` and `refuses_the_nodes_of_another_database_than_the_cluster_file_names`.

**Cost.** The client refuses nodes of 0.3.0, which do not name their database. No round trip is added.
