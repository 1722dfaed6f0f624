# `pthread_cancel` inside a library aborted the process

- **Found by:** a tester of the clients.
- **Symptom:** "FATAL: exception not rethrown", and `SIGABRT`.
- **Cause:** glibc cancels a thread by unwinding from calls such as `open` and `close`, and Rust's frames do not allow that.
- **Fix:** The C functions and the SQLite callbacks disable cancellation. The C library's four read functions do so only when they send a request.
- **Test:** `cancelled_thread_aborts_process` and `cancelled_thread_aborts_sqlite`.
- **Cost:** Two calls of `pthread_setcancelstate` in each SQLite callback. [The design](../../design/threads-and-hosts.md) has the measurement. A cancellation waits for the call, at most for its timeout.
