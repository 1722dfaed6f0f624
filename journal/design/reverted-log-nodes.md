# Reverted memory, and two old log disks

Both were caveats in `docs/reference/promises.md`. One gap was closed, and the rest cannot be.

## Fixed: a follower kept its evidence to itself

Two nodes were reverted, with their disks and restart records, and rejoined each other. The third knew of later commits, but joined as a follower, and only a
leader or a recovering majority compared that LSN with the log. The old history went on until the third node was elected.

Every Raft message but a heartbeat now carries the highest LSN that its sender knows to be committed, so the leader fails at its next status or writer.
Test: `a_reverted_leader_stops_once_a_follower_knows_of_a_later_commit`. It copies files back, since no test here can revert a running process. Cost: none.

## No fix: a process that resumes from a snapshot

Take two runs. In both, C and every client that stays up are cut off from time t, and A is dead at the end.

1. B is paused at t, and resumes. Nothing was committed meanwhile.
2. B's machine is saved at t. A and B commit. B is reverted, and resumes.

B and C have the same memory, disks and clocks in both. In the first, two healthy nodes must elect a leader. So they do in the second, and the commit is lost.
Running the recovery rule after every clock jump would make one pause and one dead node an outage, and still miss a reverted clock. Only the hypervisor knows the difference.
Its generation id is missing on many platforms and in a process checkpoint, and can change between any check and the vote that follows it.

## No fix: two old disks, and no observer

1. Every process stops at t. Some page nodes and computes never return.
2. The disks are copied at t. A and B commit, seen only by those that never return. Everything stops, and A and B get their copies back.

Again the survivors are identical, and the first run must resume. A longer wait for computes than 3 s only moves the limit, and an endless one lets one dead replica stop the log.
Acknowledging a commit only once a page copy has it would add a fourth disk to the budget, which can be copied back too.
`a_page_node_that_was_down_during_a_new_history_stops_the_log_when_it_returns` reproduces the new history, and its detection once an observer returns.

Disks that go back past a marked restore are the same case: they equal a cluster in which that restore never happened.

## No fix without a second sync: damage to the last write before a power loss

A last batch that was synced and then damaged has the bytes of a torn one ([details](lost-log-records.md)). One such disk loses nothing. Telling them apart takes a second `fdatasync`
before every acknowledgement, which doubles the commit latency to refuse a case of two damaged disks, a power loss and no observer. That is possible, and was not built.
