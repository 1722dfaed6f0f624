# A burst on a limited link collapsed the commit rate

The overload tester found it: on a link of 2 MB/s, 8 s at 4,000 commits a second left 155 to 473 a second.

**Cause.** The Rust client allowed 4,096 unanswered commits, which is seconds of that link. Each expired before it arrived.

**Fix.** Commits also pass the request layer's `Window`, which keeps the link's queueing delay, as heartbeats measure it, near 150 ms. The others wait in the client,
for at most half of their timeout. A commit that a heartbeat overtakes waits in the node, and gives up its slot, so that the
commits of a dead shard cannot block the rest. The script then had 2,113 a second, in one run on a busy machine.

**Rejected.** A limit from each reply's latency alone starves a distant client. One that applies only while heartbeats are late oscillates.

**Not fixed.** A RESP client that sends without a limit fills its link in the same way (`benchmarks/overload primary-link`). The node
sees a commit only after it has used the link, so only the client can prevent that (`unlimited_pipeline_fills_link`). Clients with bounded pools do not collapse
(`resp_pools_share_full_link`). [client-overload.md](../../design/client-overload.md) has their figures, and the window that replaced this one.

**Tests.** `holds_commits_back_while_the_link_queues_but_not_behind_waiting_commits`, and `tests/bugs/manual/client_link_collapse.py`.

**Cost.** A second semaphore and a clock reading for each commit.
