# A blocked `SIGBUS`, or a later handler, ended a reader

- **Found by:** a tester of the clients.
- **Symptom:** A truncation of the cache's file ended an engine whose workers block all signals, or which had installed its own handler after attaching.
- **Cause:** The kernel runs no handler for a blocked fault, and the library installed its handler once.
- **Fix:** A thread's first read, and each request with no other in flight, unblock the signal and put a handler back on top. A change that only hits follow stays unnoticed: [the design](../../design/threads-and-hosts.md) says why.
- **Test:** `blocked_sigbus_kills_reader` and `later_sigbus_handler_kills_reader`. `late_blocked_sigbus_kills_reader` is open.
- **Cost:** A thread-local flag in each hit, and two system calls for each such request. The host's thread keeps `SIGBUS` unblocked.
