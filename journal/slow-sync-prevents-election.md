# Slow syncs prevent every election

**Open.** A tester found it after clusters on an overloaded disk had no log leader for 90 s. Release 0.3.0 behaves the same.

**Symptom.** With 150 ms or more per sync, two log nodes elect no leader after the third exits, and their terms keep rising.
A first start fails likewise at 200 ms. At 100 ms both work. A leader is elected as soon as the delay ends.

**Cause.** Saving a vote takes two syncs (`replace_file`: the file, then the directory). The candidate saves its vote before it asks,
and the voter before it answers, so a round takes four syncs in sequence. `handle_tick` keeps the candidate's timer running meanwhile.
It expires after 400 to 600 ms, with no backoff and no setting, and the candidate then ignores the late vote.

**Fix to try.** In a node that knows no leader, skip `raft.tick()` while a vote is being saved, and double the timeout for each term
that ends without a leader, up to `DISK_STALL_TIMEOUT`. Skipping alone still leaves the voter's two syncs inside the timeout.

**Test.** `tests/bugs/open/slow_sync_prevents_election.py`.
