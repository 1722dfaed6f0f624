# The library's threads took signals that the program had blocked

- **Found by:** a tester of the clients.
- **Symptom:** A program that blocked `SIGTERM` for `sigwait` after its first query died of that signal.
- **Cause:** The library's threads inherited the caller's earlier mask.
- **Fix:** `porthold_core::spawn_thread` and the embedded runtime block every signal but those of faults.
- **Test:** `library_thread_takes_blocked_signal`, and `new_thread_takes_only_the_signals_of_its_faults`.
- **Cost:** A process that a `WriterQueue` function starts inherits that mask.
