# A pipelined read inherited an expired timeout

The clients' and the history's testers found it. After a log stall, a read behind a successful commit got `TIMEOUT` at once.

**Cause.** A failed confirmation of the log's end passed its start time to every later read in the buffer, even past other commands.

**Fix.** Any other command drops a failed confirmation. Adjacent reads still share its time, since they waited for it together.

**Test.** `tests/bugs/fixed/pipelined_read_inherits_expired_timeout.py`.

**Cost.** None.
