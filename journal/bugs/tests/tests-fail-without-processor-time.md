# Tests that still fail on a starved machine

A developer ran the test binaries in loops at load averages of 100 to 800 on 32 cores, mostly with 12 to 32 tests at once on two to four shared cores.
These failed, and were not changed: a longer timeout or a smaller workload would loosen them. None was looped on an idle machine.

| Test | Failed runs | Failure |
|---|---|---|
| `commits_deep_pipelines_from_many_connections_exactly_once` | 3 of 29 | `OVERLOADED` from the sequencer, in runs that took 2 to 5 s |
| `sheds_the_backlog_of_one_connection_only_if_it_is_tagged` | 2 of 29 | Untagged reads were shed, which takes a delay of 100 ms in each round |
| `pipeline_of_commits_waits_for_a_log_that_cannot_feed_its_subscribers` | 1 of 29 | `OVERLOADED` for the pipeline. The cause is unknown |
| `commits_follow_a_promotion_and_queries_leave_a_stopped_replica`, `lost_replies_are_settled_by_resending_the_id` | 3 and 1 of 29 | Failed requests, with no wrong answer. Their errors were not recorded |
| `replays_a_trace_through_faults_and_leaves_no_file_behind` | 2 of 11 | In the first, five commits got `OVERLOADED` after 3.5 s |
| `restores_a_sparse_database_as_of_an_lsn_under_a_new_identity` | 1 of 11 | `TOOOLD` for an LSN that is retained for 60 s |
| `subscription_leaves_a_follower_that_sends_2_megabytes_a_second` | 4 of 20 | In the first, 40,000 commits took over 60 s |
| `timeout_names_the_connection_limit` | 2 of 20 | For 60 s, no round of calls got its refusals within 200 ms |
