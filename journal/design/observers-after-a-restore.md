# Observers after a restore

## The problem

A compute that had seen lost records failed each log node that it reached, got `Unavailable`, and went on answering: on faf9f36,
`stops_every_running_compute_that_finds_unmarked_old_disks` still read 1000 at LSN 154 after 90 s. And nothing told a deliberate restore
from an accident, so one forgotten replica stopped a restored log.

## Which observations count

| Rule for ignoring one | Verdict |
|---|---|
| Its LSN is inside a gap | Misses a low `--above`, and a second restore of one copy |
| The log was ever restored, and does not know its epoch | Turns off the detection of old disks for good |
| It carries another restore's id | Right, but `last-record` and every run need a new field |
| It carries a lower count of restores | An old copy has a low count, so its deliberate restore would look like a loss |
| Its epoch id lacks the top 24 bits of the last restore's | **Chosen.** Every stored position already has an epoch id |

An old observer fails a restored log with probability 2^-24. Between two unmarked forks of a restored database, an id has 40 random bits instead
of 64. A database that was never restored keeps all 64.

Ids have no order, so disks that go back, unmarked, from the second restore to the first look like a third. At first the log then served. A
review showed that this loses commits that both page copies remember. Now a copy from another restore does not end the wait for its shard,
unless its LSN is at most the restored copy's end. It still cannot fail the log.

## Who decides

A follower or an empty disk may not know the last restore yet. So nodes only keep what they cannot verify, and the leader judges it after a
ReadIndex round. Any node may refuse the client, which is final for a compute. That needed two more things:

- A stopped compute no longer calls the log, so only one leader would fail. Its log client keeps presenting the observation to every node.
- A failed node closed its port, so a second old compute saw only an outage, and kept answering `AT`. The port now stays open.

A position from an earlier process is never refused: the leader either fails or serves it, and the compute then starts cold.
A compute that reaches no log node cannot learn of a restore, and answers `AT` from its cache.

## Changed tests

`a_compute_that_reports_a_later_lsn_after_recovery_stops_the_log` and `a_subscriber_of_the_lost_history_gets_no_record_of_a_longer_new_one`
required the client's call never to return. They now require `Diverged`, and still require a majority to fail.
