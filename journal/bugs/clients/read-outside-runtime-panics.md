# A call outside a Tokio runtime panicked

- **Found by:** a tester of the clients.
- **Symptom:** A read on another executor worked with one replica, and panicked with two. So did any call that had to wait or retry.
- **Cause:** Hedges, retries and waits for a node used Tokio's timers, which need a runtime on the calling thread.
- **Fix:** Every timer of a call comes from `timer.rs`, which uses `futures-timer` outside a runtime. Entering the client's runtime was rejected: its timers stop while it is idle, and panic once it is dropped.
- **Test:** `read_outside_runtime_panics`, and `calls_outside_a_runtime_time_out_while_that_of_the_client_is_idle_or_dropped`.
- **Cost:** A program that calls from outside a runtime gets one timer thread. The lookup of the runtime for each timer was not measured.
