# The client of a restored copy committed to the original

The tester of the client's changes found it. A client opened a marked copy at new addresses before it had a primary, and all 149 of its
commits went to the original, which was still running.

**Cause.** A restored log kept its last writer's address. `READONLY` had always named it. To let clients find an added primary, `CLUSTER.NODES` now
did too, even over the cluster file's address. A copy has the same database and node names, so the handshake passed.

**Fix.** The epoch of a marked restore has no address. Letting the cluster file's address win as well caused `client-misses-moved-primary.md`, and was undone. For an unmarked copy, see `unmarked-copy-redirects-to-original.md`.

**Test.** `tests/bugs/fixed/client_of_copy_commits_to_original.py`.

**Cost.** None measured.
