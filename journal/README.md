# Journal

The journal records why Porthold is as it is: each problem, every option that was tried with its numbers, and what failed.
An entry describes the code on the day when it was written, so it may name tests and files that are now only in git.
[The manual](../docs/README.md) describes today's product.

| Directory | Entries |
|---|---|
| [`design`](design) | One for each design decision. They are indexed below |
| [`bugs`](bugs) | One for each bug, by area: [backups](bugs/backups), [cache](bugs/cache), [clients](bugs/clients), [commit ids](bugs/commit-ids), [compute](bugs/compute), [log service](bugs/log-service), [operations](bugs/operations), [page service](bugs/page-service), [Python](bugs/python), [restores](bugs/restores), [SQLite](bugs/sqlite) and [tests](bugs/tests) |
| [`leads`](leads) | What each round of independent testing covered, and what it suspected but did not show |

A script of `tests/bugs/manual` that an entry names may be only in Git: `c3c68338` deleted those whose bug has another test.

Start with [roll-forward](design/roll-forward.md), [the last-written index](design/last-written-index.md) and [the main job](design/main-job.md).

## Cache

- [cache-structure](design/cache-structure.md): Hits take no lock, and one lock orders everything else.
- [cache-seams](design/cache-seams.md): Other tiers supply copies and follow changes through two traits, with no edit to the cache.
- [sound-seqlock](design/sound-seqlock.md): A sequence lock whose copies are sound in Rust's memory model.
- [last-written-index](design/last-written-index.md): How to bound the last change of 390 million pages in 64 MiB.
- [roll-forward](design/roll-forward.md): A miss applies log records to an older image instead of waiting for the page service.
- [page-sets](design/page-sets.md): A starting compute loads the lag window's changed pages as one compressed set.
- [page-sets-in-a-mass-restart](design/page-sets-in-a-mass-restart.md): Page sets leave the log's workers, and a failed log read is repeated.
- [eviction](design/eviction.md): LRU with a self-tuned bonus for frequency.
- [dense-extents](design/dense-extents.md): Adjacent pages that are missed at random are prefetched together.
- [load-state-machine](design/load-state-machine.md): One state machine builds a page from an image and two sources of records.
- [miss-slab](design/miss-slab.md): Misses live in a slab instead of futures.
- [miss-path-cost](design/miss-path-cost.md): Where the CPU time of a miss goes.
- [page-node-placement](design/page-node-placement.md): A busy connection moves to a page node's least loaded worker.
- [packing](design/packing.md): A lightly loaded replica runs its event loops on one worker.
- [serving-path-packets](design/serving-path-packets.md): Fewer packets and wake-ups near saturation, and what still stands in the way.
- [miss-path-batches](design/miss-path-batches.md): Fetches in batches, and less work under the one lock.
- [miss-path-simplification](design/miss-path-simplification.md): Fewer layers between a miss and the page node.
- [shared-fetch-priority](design/shared-fetch-priority.md): A miss keeps its priority and deadline while it shares a load.
- [partial-fetches](design/partial-fetches.md): A commit's miss fetches only the bytes that it reads.
- [overload](design/overload.md): A read is admitted or refused whole, before its first fetch.
- [waiting-memory](design/waiting-memory.md): Waiting reads have a bounded amount of memory.
- [large-discards](design/large-discards.md): Discarding a large range of pages.
- [bounded-cache-operations](design/bounded-cache-operations.md): Restarts, resizes and clears of a large cache, in bounded steps.
- [warm-restart](design/warm-restart.md): Frames survive a restart in shared memory.
- [frame-checksum](design/frame-checksum.md): A CRC-64 checks a saved frame, and follows its changes.
- [prewarm](design/prewarm.md): A cold cache loads a list of page numbers through the ordinary miss path.
- [cold-start-memory](design/cold-start-memory.md): Where a cold start's time goes, and when memory is committed.
- [metrics-cost](design/metrics-cost.md): What metrics cost a hit.
- [observability](design/observability.md): One metrics registry, latency histograms, and naming the cause of slowness.

## Commits and computes

- [commit-pipeline](design/commit-pipeline.md): How the primary sequences 30,000 commits a second.
- [commit-tail](design/commit-tail.md): What causes the tail of commit latency.
- [commit-admission](design/commit-admission.md): Commits are admitted by queue delay.
- [commit-ids](design/commit-ids.md): Each id has one outcome, for a day.
- [dated-ids](design/dated-ids.md): No id is evicted, an id can contain an LSN, and the log keeps 30 million dated ids.
- [client-lsns-and-id-clocks](design/client-lsns-and-id-clocks.md): Unissued LSNs, spellings of UUIDs and wrong clocks.
- [running-time](design/running-time.md): Ids, pins and versions expire by running time, not by a wall clock alone.
- [retention-across-restarts](design/retention-across-restarts.md): How retention continues across restarts.
- [replay-and-freshness](design/replay-and-freshness.md): Replay, the staleness bound and failover.
- [latest-reads](design/latest-reads.md): What a `LATEST` read waits for.
- [readiness](design/readiness.md): A node is ready, or primary, only on recent evidence.
- [commit-queue](design/commit-queue.md): One queue for the commits that wait for the write lock or the log.
- [writer-heartbeats](design/writer-heartbeats.md): How a busy primary, or one on a slow link, keeps its role.
- [admission](design/admission.md): Which requests a compute admits under overload.
- [relays](design/relays.md): Replicas relay the log to each other.

## Clients and the network

- [client-library](design/client-library.md): The Rust client, and `bench` through it.
- [serving-path](design/serving-path.md): Packed reads, one batch in flight, and who pays for a wake-up.
- [affinity](design/affinity.md): The owner function, and queries that go to their pages' owners.
- [peer-reads](design/peer-reads.md): A miss asks the page's owner, and owned pages outlive local copies.
- [peer-hedging](design/peer-hedging.md): When a miss stops waiting for its owner, under overload, starvation and partitions.
- [peer-read-costs](design/peer-read-costs.md): Where the time of a step that misses goes, why its packets cannot be shared, and why replicas and clients poll.
- [cold-fleet-start](design/cold-fleet-start.md): A fleet that starts cold asks no owner for two seconds.
- [ssd-tier](design/ssd-tier.md): Pages on a local SSD, whose records are spilled beside them, and which survive a reboot.
- [handover](design/handover.md): The replicas' membership, and replacing them without cooling the fleet's cache.
- [client-overload](design/client-overload.md): Many clients on a full link, and discovery without polling.
- [client-port-runtime](design/client-port-runtime.md): The I/O model of the client port.
- [thread-per-core](design/thread-per-core.md): Each core has one single-threaded worker.
- [port-batches](design/port-batches.md): Connections are served in batches.
- [load-balancers](design/load-balancers.md): A former primary closes a pool's connections, and no unused ring is created.
- [python-wheel](design/python-wheel.md): How the wheel is built and loaded, and how Django carries session tokens.
- [python-transactions-and-sessions](design/python-transactions-and-sessions.md): One guard for every call of a connection, and a cookie for each token.
- [threads-and-hosts](design/threads-and-hosts.md): How the libraries share threads, signals and memory with their host process.
- [attached-readers](design/attached-readers.md): How a process that reads a node's cache asks that node for the rest.
- [write-lock](design/write-lock.md): A lock in the primary that passes on before a commit is durable, and what a hand-over costs.
- [attached-memory](design/attached-memory.md): What such a process maps, and how it survives the node's restart.
- [attach-address](design/attach-address.md): How such a process tells its node from a copy's, and from another user's process.
- [pipelining](design/pipelining.md): What pipelined commands may assume of each other.
- [tagged-requests](design/tagged-requests.md): Tags let many sessions share a connection.
- [unix-sockets](design/unix-sockets.md): Unix sockets on the client port.
- [request-routing](design/request-routing.md): Routing, windows and retries of fetches.
- [stream-failover](design/stream-failover.md): One failover policy serves the log's calls and streams.
- [one-log-call](design/one-log-call.md): One code path makes every call to the log.
- [read-transport](design/read-transport.md): Page and log reads use plain frames instead of gRPC.
- [page-fetch-path](design/page-fetch-path.md): The path of a fetch from a compute to a page node.
- [version-negotiation](design/version-negotiation.md): Both ends exchange protocol versions after TLS.
- [rolling-upgrades](design/rolling-upgrades.md): The cluster version, and why a connection takes the oldest common one.
- [security-defaults](design/security-defaults.md): Defaults of authentication, TLS and fault injection.
- [credential-rotation](design/credential-rotation.md): Replacing tokens and certificates without a restart.
- [tls-handshakes](design/tls-handshakes.md): Limits on TLS handshakes, and peers that have gone.
- [tls-in-place](design/tls-in-place.md): Records are decrypted in the reader's buffer.
- [descriptor-budget](design/descriptor-budget.md): File descriptors have a budget.
- [client-port-memory](design/client-port-memory.md): Shares of the client port for each token, and a reserve for commits.
- [port-memory](design/port-memory.md): The memory that a port holds for its clients has a budget.
- [network-counters](design/network-counters.md): How a node counts its traffic.
- [allocator](design/allocator.md): The binary uses mimalloc without transparent huge pages.

## Log service

- [log-replication](design/log-replication.md): How the log is replicated with Raft.
- [append-pipelining](design/append-pipelining.md): Appends are streamed.
- [log-rejoin](design/log-rejoin.md): When a restarted node may rejoin while another is down.
- [lost-log-records](design/lost-log-records.md): Detecting losses that leave every file valid.
- [reverted-log-nodes](design/reverted-log-nodes.md): Reverted memory, and two old log disks.
- [log-page-index](design/log-page-index.md): The index from a page to its records.
- [log-index-on-disk](design/log-index-on-disk.md): The older part of that index moves to files, so lag has no limit.
- [long-lag](design/long-lag.md): A restart and a catch-up under 10 GiB of lag.
- [log-read-cache](design/log-read-cache.md): Making per-page log reads cheap.
- [log-priorities](design/log-priorities.md): Appends go before reads on a log node.
- [log-flow-control](design/log-flow-control.md): Commits slow down before a log node's link starves its subscribers.
- [congested-log](design/congested-log.md): Subscribers keep off a congested log.
- [shard-streams](design/shard-streams.md): A page node receives only its shard's records.
- [read-scheduler](design/read-scheduler.md): How both services schedule reads.

## Page service

- [page-store](design/page-store.md): The page service's store of sorted runs.
- [stored-page-reads](design/stored-page-reads.md): Reading pages from disk by priority, newest run first, through io_uring.

## Restores, backups and operations

- [history-proof](design/history-proof.md): A position proves which history it belongs to.
- [lineage-growth](design/lineage-growth.md): Bounding a lineage that grows with every writer.
- [incarnations](design/incarnations.md): A restored copy has its own identity, and recovery is one pure function.
- [lsn-gaps](design/lsn-gaps.md): A restore continues above a gap of LSNs.
- [observers-after-a-restore](design/observers-after-a-restore.md): Observers of the log after a restore.
- [relays-and-restores](design/relays-and-restores.md): Relays across a restore.
- [backup-format](design/backup-format.md): Backups of a sparse database.
- [backup-ids](design/backup-ids.md): Backups carry commit ids.
- [destructive-commands](design/destructive-commands.md): Commands must not destroy live data.
- [local-cluster-processes](design/local-cluster-processes.md): The processes of a local cluster.
- [units-and-tls-default](design/units-and-tls-default.md): Configuration that silently meant something else.

## SQLite

- [sqlite-vfs](design/sqlite-vfs.md): The VFS.
- [sqlite-node-backend](design/sqlite-node-backend.md): Reading a compute node's cache, across restarts and `fork`, and the spelling of URI parameters.
- [snapshot-holds](design/snapshot-holds.md): A long read keeps its snapshot through the log's status calls.
- [btree-prefetch](design/btree-prefetch.md): Predicting a cold query's next pages from its B-trees.
- [sqlite-writer-queue](design/sqlite-writer-queue.md): A queue gives SQL transactions group commit.
- [sqlite-group-commit](design/sqlite-group-commit.md): Plain transactions pass the lock on before they are durable.
- [sqlite-script-isolation](design/sqlite-script-isolation.md): What a `porthold_execute` script means.
- [read-leases](design/read-leases.md): Why no lease decides a SQL read.
- [sqlite-primary-role](design/sqlite-primary-role.md): Who may replace a SQLite primary.
- [sqlite-interrupts](design/sqlite-interrupts.md): Ending a script's transaction under an interrupt.
- [sqlite-statement-trace](design/sqlite-statement-trace.md): Checks at the start and the end of each statement.
- [jdbc-transactions](design/jdbc-transactions.md): After a failed call, only the Java stack tells which mode the driver assumes.
- [sqlite-failed-transactions](design/sqlite-failed-transactions.md): A failed call fails its statement, and a failed transaction stays open.
- [sqlite-no-attach](design/sqlite-no-attach.md): Why a writable database cannot be attached.
- [sqlite-commit-timing](design/sqlite-commit-timing.md): `autocommit_returning=1` commits when a local file would.
- [sqlite-behavior-probes](design/sqlite-behavior-probes.md): Tests at the first open replace version numbers.
- [sqlite-unfixable-cases](design/sqlite-unfixable-cases.md): Why a proxy's reset frees the primary role.

## Benchmarks

- [baseline](design/baseline.md): The baseline that the first figures are compared with.
- [main-job](design/main-job.md): From a collapsed primary to the limit of wake-ups.
- [other-workloads](design/other-workloads.md): Five other workloads, and the loss of a node.
- [mass-restart](design/mass-restart.md): Forty cold replicas on one machine.
- [restart-outage](design/restart-outage.md): Shortening the outage of a mass restart.
- [restart-cpu](design/restart-cpu.md): A mass restart that is short of both CPU time and fetches.
- [separate-machines](design/separate-machines.md): Twelve replicas in three zones, and forty and 200, on separate machines.
- [where-time-goes](design/where-time-goes.md): The main job on 76 machines and on one, beside the limits of the hardware.
- [overload-matrix](design/overload-matrix.md): Making every cell of the overload matrix hold.
- [soak](design/soak.md): An hour's soak.
- [load-generator](design/load-generator.md): The load generator.
- [c-api](design/c-api.md): `libporthold`, and what a hit from C costs.
- [shared-memory-bench](design/shared-memory-bench.md): Load, checking and `chaos` in attached processes.
- [release-0.5.0-measurements](design/release-0.5.0-measurements.md): Every run behind the figures of 0.5.0, and what was not measured.
- [release-0.6.0-measurements](design/release-0.6.0-measurements.md): Every run behind the figures of 0.6.0, and the goals that are missed.
- [answer-checker](design/answer-checker.md): How every answer is checked.
- [streaming-checker](design/streaming-checker.md): Checking a run while it is in progress.
- [distributed-check](design/distributed-check.md): Checking every answer on many load machines.

## Tests and reviews

- [simulation](design/simulation.md): Deterministic simulation on Tokio's paused clock.
- [capacity-simulation](design/capacity-simulation.md): Simulating whole computes against links of limited capacity.
- [chaos](design/chaos.md): Faults under load at 30,000 commits/s.
- [deliberate-breaks](design/deliberate-breaks.md): Which test catches each deliberate break of an invariant.
- [ci-time](design/ci-time.md): Running every check concurrently, and which bug scripts are kept.
- [changed-tests](design/changed-tests.md): Every test that was changed after it failed, and why.
- [assumptions](design/assumptions.md): What the code assumes of RESP clients, Raft, gRPC and fsync.
- [independent-check](design/independent-check.md): A client and checker that share no code with the product.
- [independent-fleet-check](design/independent-fleet-check.md): The same check on a fleet.
- [rejoin-review](design/rejoin-review.md): An independent check of the rejoin rule.
- [request-path-review](design/request-path-review.md): An independent check of the request path.
- [restore-and-clock-review](design/restore-and-clock-review.md): An independent check of the restore, clock and interrupt fixes.
- [operator-review](design/operator-review.md): Using the product from its manual.
- [contradictions](design/contradictions.md): Contradictions between the documents of 0.3.0.
