# A child of a lost history aborted its relay

The cache's tester found it. A replica that was left running across a restore subscribed at an LSN inside the gap, and its relay got `SIGABRT`.

**Cause.** The relay sliced a batch by a difference of LSNs. A gap's batch spans many LSNs and has 25 bytes.

**Fix.** Such a subscription gets `TOOOLD`.

**Test.** `refuses_a_child_inside_a_gap`.

**Cost.** None.
