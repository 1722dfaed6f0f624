# A payment is refused just after an import (open)

[commit-admission.md](../../design/commit-admission.md) recorded it as a price, with no test. The reviewer of the tests reproduced it in virtual time: commits with a 60 s timeout
fill the log for 20 s, and 1 s after the last of them every commit with a 1 s timeout gets `OVERLOADED`.

**Cause.** While every recent timeout is long, the log's queue may grow to 5 s. A record has its LSN once it is queued, so none can overtake it.
The refusal is accurate, since the commit would time out, and it has no effect. The queue is what is wrong.

**Not fixed, and no fix was tried.** A fixed bound of 500 ms refuses commits behind any slow sync, as that journal shows. Commits with a long timeout
would have to wait before they are sequenced, in a queue that is ordered by deadline.

**Test.** `commits_with_a_short_timeout_are_admitted_after_an_import` is expected to fail.

**Two more designs were rejected by reading,** and neither was built. The refusal itself is the documented rule of [admission](../../../docs/internals/request-layer.md#admission).

- To lower the bound to 500 ms once the queue has stood for seconds would refuse an import with a fixed window, which gets no refusal today.
- To hold commits before the sequencer would starve a log whose syncs take over 500 ms, since it needs large batches. It would also delay resends, and make `submit` wait.
