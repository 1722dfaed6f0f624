# A call from a second runtime could wait past its timeout

**Found by** [reading the source](../../leads/tester-serving-path.md).

**Cause.** One timer in each node's task ends all of its calls. While the client's own runtime was not driven, that task did not run, so a call from another runtime never ended.

**Fix.** A call that is made on another runtime has a timer of its own there. Other calls compare two runtime ids, and still need no timer.

**Test.** `a_read_from_another_runtime_times_out_while_that_of_the_client_is_idle`.
