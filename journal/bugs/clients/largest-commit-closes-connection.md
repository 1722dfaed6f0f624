# The largest commit closes its connection

**Found by** the tester of libraries. It breaks the limit of 65,536 operations in a commit.

**How it showed.** The Rust client sent 65,536 `ADD` operations with `since` and a session token. Every attempt closed the connection to the
primary, which other calls share, and the commit ended as `Unknown`. 65,535 operations committed.

**Cause.** `MAX_ARGUMENTS` leaves 8 words beside the operations. `TAG`, the command, `SINCE`, `SESSION` and `TIMEOUT` take 10.

**Fix.** It leaves 10. No other command has as many arguments, and the fix costs nothing.

**Test.** `tests/bugs/fixed/largest_commit_closes_connection.py`.
