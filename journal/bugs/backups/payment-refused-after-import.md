# A payment was refused just after an import

[commit-admission.md](../../design/commit-admission.md) recorded it as a price, with no test. The reviewer of the tests reproduced it in virtual time: commits with a 60 s timeout
fill the log for 20 s, and 1 s after the last of them every commit with a 1 s timeout gets `OVERLOADED`.

**Cause.** While every recent timeout is long, the log's queue may grow to 5 s. A record has its LSN once it is queued, so none can overtake it.
The refusal is accurate, since the commit would time out, and it has no effect. The queue is what is wrong.

A fixed bound of 500 ms refuses commits behind any slow sync, as that journal shows. Commits with a long timeout
would have to wait before they are sequenced, in a queue that is ordered by deadline.

**Fix.** Commits with a long timeout wait before the sequencer, under a window that follows the log's own latency. [commit-queue.md](../../design/commit-queue.md) has the design, its costs, and why an embedded `submit` is not covered.

**Test.** `commits_with_a_short_timeout_are_admitted_after_an_import` passes, and `import_keeps_its_rate_after_the_latency_of_the_log_has_risen` covers the slow log below.

**An earlier attempt rejected two designs by reading.** The second is the one that was built later. The refusal itself is the documented rule of [admission](../../../docs/internals/request-layer.md#admission).

- To lower the bound to 500 ms once the queue has stood for seconds would refuse an import with a fixed window, which gets no refusal today.
- To hold commits before the sequencer would starve a log whose syncs take over 500 ms, since it needs large batches. It would also delay resends, and make `submit` wait.
