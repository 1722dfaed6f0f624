# A lineage that grows with every writer

## The problem

Each short-lived writer opens an epoch. In faf9f36 a log node decoded, copied and encoded the whole list for each
epoch, every stream then resent it, and every run file held it. It travelled in a packet's header, which had to fit one
gRPC message of 4 MiB: 262,144 epochs. The list is trimmed only below both the horizon and the log's start, and the start
moves by 64 MiB segments, so a log of small transactions reached that limit first.

## Options

| Option | Verdict |
|---|---|
| Keep the last N epochs | A pin or a stopped page node can outlive any N. Its reads would fail, or go unproved |
| Raise the message limit | Still quadratic |
| Send only new epochs on a stream, and the whole list to a new client | Each short-lived writer is a new client: 4.8 MB an open at 300,000 epochs |
| As before, but only back to the horizon | Bounded by rate times retention, until somebody holds a pin |
| The last 1,024 to a new client, then new epochs, and older ones on request | **Chosen.** At most 16 KiB an open. Only a lagging subscriber, an old `AT` read or an export fetches more |

Only the last was built and timed. Its parts:

- A `Lineage` is a range of one shared append-only list, so adding, cloning and comparing take constant amortized time.
- A client's lineage has no holes. Each fetched part ends with an epoch that the client already has, whose random id proves the part.
- A page reply from before the client's lineage used to pass unchecked. It is now retried while the epoch is fetched. The first
  version broke the connection, as for a foreign reply, which would have delayed every other read while the log is down.
- A run holds the epochs of its own interval, and that of its start as the link to the run before.
- A client whose position the log has forgotten is no longer refused. That position is below the horizon and the log's start, so
  nothing can be read at it or rolled forward from it. The client replaces its lineage, and the cache keeps no page across the skip.

The costs: a saved cache that is more than 1,024 epochs old starts cold, and the first read that far back needs the log. The manifest
still lists every readable epoch below the log's start, so a long pin makes it grow by 16 bytes an epoch. It is written by time, not for each epoch.

## Results

`porthold up --replicas 0 --no-primary`, then `epoch_load porthold-data/cluster.toml COUNT`, `down`, and a timed `up --detach`. One run each,
in its own network namespace with data on tmpfs, on a 32-core VM with a load average of 10 to 50. The new binary is 4c0f942 in the dev profile.

| Build | Epochs | Loopback bytes, all nodes | One page node's files | Restart |
|---|---|---|---|---|
| faf9f36 | 30,000 | 22.3 GB | 1.4 MB | 9.5 s |
| New, from one `LogClient` instead of `epoch_load` | 30,000 | 0.22 GB | 0.48 MB | 0.18 s |
| New | 300,000 | 5.7 GB | 4.8 MB | 0.82 s |

`epoch_load` acts as a new client for each epoch, so 4.9 GB of the last row is its 16 KiB an open. Each 10,000 epochs took 20 to 30 s from the first to the last,
and an export then worked. The new binary started the first row's directories in 0.21 s, and exported LSN 34 from them. No database was driven past the
limit by faf9f36 itself: a test writes 300,000 epochs into a checkpoint instead.

## Other lists and messages

| List | Finding |
|---|---|
| Any packet header: a snapshot with its checkpoint, or Raft entries with their effects | Had to fit one message, so a node could not be rebuilt. A header now spans fragments |
| The terms in a recovery summary | One for each election in the retained log, compared in quadratic time. Now a binary search, and a limit of 1 GiB. Not tested at that size |
| Unverified observations | New, and at most 256 |
| Pins, retention samples | At most 1,024, and 64 a period |
| The discards in a page listing | One reply of up to 1 GiB. Left |
| Gaps | One for each restore, and sent with each new epoch. Left |

## Tests on faf9f36

The files were copied into its source tree, without the lines that call new methods.

| Test | There |
|---|---|
| `opens_and_copies_a_checkpoint_whose_epochs_exceed_a_message` | The wiped node never recovered |
| `rebuilds_a_node_from_entries_whose_effects_exceed_a_message` | The same |
| `starts_a_replica_cold_after_a_pause_across_more_epochs_than_the_log_remembers` | The replica stopped, and blamed a restore |

The last at first passed there. It fails once the log nodes are restarted after the pause, so the replica had presumably found
enough of the missed epochs in its socket buffers.
