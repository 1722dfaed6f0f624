# An emptied copy rebuilt from a copy of a lost history

**Found by** the page service's tester. With three copies after a restore, an emptied copy became `failed` again on each attempt.

**Cause.** A node supplied its runs in any state, and the receiver did not compare them with the log.

**Fix.** A node supplies runs only after it has verified their history. The receiver refuses a run whose end the log's lineage contradicts.

**Test.** `never_copies_the_runs_of_another_history`.

**Cost.** A restarted copy supplies no rebuild until it has reached the log once.
