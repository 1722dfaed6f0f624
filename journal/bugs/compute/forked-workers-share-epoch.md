# Forked workers share one epoch and lose commits

**Found by** the tester of libraries. It breaks "`Ok(lsn)` is durable" and the log's single writer.

**How it showed.** A prefork server loads a `ClusterHandle`, opens a compute on a current-thread runtime, shuts both down, and forks two
workers. Each opens its own compute with `OpenMode::Primary` and deposits 1. In 2 of 6 rounds both opens succeeded, both commits returned
the same LSN, and the balance was 1. No fault is involved, and no compute or thread crosses the fork.

**Cause.** The name's suffix (`ClusterHandle::open`), the claim's `token` and its `epoch_id` (`LogClient::open_epoch`) come from `rand`'s
thread-local generator, which a fork copies. Once the parent's thread has used it, the workers draw equal values and present equal claims.
The log takes the second for a reconnection of the first, skips its append as a resend, and reports the LSN as durable.

With `open_blocking`, by the code, the claims differ but the names are equal, and `confirm_primary` and `Condition::LastWriter` compare only those.

**Fix.** All three come from the operating system. So do the UUIDs of commit ids, already. The other ids from that generator are drawn by nodes and commands, which do not fork.

**Tests.** `forked_process_draws_other_claim_ids` and `tests/bugs/manual/forked_workers_share_epoch.py`.
