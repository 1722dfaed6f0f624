# The Rust client reset its own upload

The clients' tester found it. A commit of 32 MiB on a link of 100 Mbit/s never ran, and three calls uploaded 571 MiB.

**Cause.** The heartbeat queues behind the commit. After 400 ms of silence the call gave up its attempt, and after 2 s the connection was closed.

**Fix.** A commit waits on a silent node until there is a successor, and the connection may stay silent 250 ms longer for each 16 KiB of waiting
commits. Counting acknowledged TCP bytes as progress was considered: a proxy or a paused node's kernel acknowledges megabytes that no node reads.
A link slower than 64 KiB/s still restarts a long upload.

**Test.** `sends_a_large_commit_once_although_no_heartbeat_passes_it`.

**Cost.** A dead connection that carries a large commit is replaced later: at the latest when that commit times out or moves.
