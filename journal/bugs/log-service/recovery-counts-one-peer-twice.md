# A recovering log node counted one peer twice

The upgrade tester found it. A node with a lost disk recovered while one peer was down, and that peer's name led to the other, lagging one.
An acknowledged balance of 1,100 became 100.

**Cause.** Recovery labelled each summary by the address that it had dialled. Raft messages and start announcements named no receiver either.

**Fix.** A summary names its node, and the other two messages name their receiver. A mismatch counts as an unreachable node. Fetches of entries and
snapshots need no name: their index and term are checked.

**Test.** `does_not_count_a_peer_twice_whose_host_has_two_names`, and `tests/bugs/fixed/recovery_counts_one_peer_twice.py`.

**Cost.** Three fields, in protocol version 5.
