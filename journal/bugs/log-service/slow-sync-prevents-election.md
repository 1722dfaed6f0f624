# Slow syncs prevent every election

A tester found it after clusters on an overloaded disk had no log leader for 90 s. Release 0.3.0 behaves the same.

**Symptom.** With 150 ms or more per sync, two log nodes elect no leader after the third exits, and their terms keep rising.
A first start fails likewise at 200 ms. At 100 ms both work. A leader is elected as soon as the delay ends.

**Cause.** Saving a vote takes two syncs (`replace_file`: the file, then the directory). The candidate saves its vote before it asks,
and the voter before it answers, so a round takes four syncs in sequence. `handle_tick` kept the candidate's timer running meanwhile.
It expired after 400 to 600 ms, with no backoff and no setting, and the candidate then ignored the late vote.

**Fix.** A node without a leader stops its timer while it saves a vote. That leaves the voter's syncs, which the candidate cannot
measure, so its timeout doubles with each further candidacy, up to 16 times. Followers and pre-votes keep their timeout.

**Test.** `tests/bugs/fixed/slow_sync_prevents_election.py`. With 750 ms for each sync, six runs took 13 to 17 s. It waits 60 s, and fails without the fix.

**Cost.** After two split votes in a row, a candidate waits twice as long for the third.
