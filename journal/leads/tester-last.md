# The last fixes of elections, resignation, shutdown and the commit window

Found: `waiting-read-delays-failover.md`.

## Held

- Log failover, before and after the change for slow votes, 16 times each: a killed leader under 0.2 s, a paused one 0.4 to 0.5 s,
  and 0.8 to 0.9 s (once 1.3 s, after the change) beside a follower with syncs of 200 ms. None was stuck.
- Resignation, once each: the successor dies and the isolated primary returns in 2.3 s; both computes are cut off and the role moves only
  once the candidate's links return; a shard restarts and nobody resigns.
- A Rust client at 3,000 commits a second, with three pauses of the primary: 187 to 284 `OVERLOADED` at each, and none in the next second.
- With the log paused, `SIGTERM` ends a primary in 9.5 s.
- Rerun: `client_link_collapse`, `client_misses_moved_primary`, `client_of_copy_commits_to_original`, `paused_compute_ignores_timeout`,
  `batch_commits_depose_primary`, `last_commit_expires_after_restart` and `slow_sync_prevents_election`.

## Leads

- A closed commit window reopens only with replies. Against a mock that answered only heartbeats, 1,500 commits did not all arrive
  before their callers gave up. Try a slow link followed by a dead shard on real processes.
- A log candidate that has backed off fully waits up to 10 s after a lost vote, even once the disks are fast again. Read, not run.
- Read only: the ages of old pins in an export, and the initial discard of an older backup's import.
