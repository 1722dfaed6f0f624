# Proving a position's history

## The problem

A saved cache was accepted if its LSN was at most the log's end. Restore every directory, commit until the log is as
long as before, and the cache in `/dev/shm` is of a history that no longer exists. A replica read 1000 where the primary
read 100. The log compared the header of a client's last record with its own, but that check lived in a file that the
restore rolled back too, and passed once the record was truncated.

## Options

| Proof | Cost | Verdict |
|---|---|---|
| Epoch number, or Raft term | None | A restore repeats both |
| The last record's length and checksum (what existed) | One read of the log | Gone after truncation. Says nothing about an image at an older LSN |
| A hash chain over the records | A hash of every byte on every follower. To check a position the log needs the chain's value there, so truncation needs a stored value for every LSN that anyone may hold | Exact even against a cloned writer. But a page node that gets only its shard's records, or a replica that skips, cannot compute it |
| A random id for each epoch | 16 bytes an epoch | **Chosen.** One writer process appends one sequence after one prefix, so (id, LSN) names the whole prefix. Any new history needs a new writer, and so a new id |

None was timed: the choice follows from what a shard-filtered stream can verify. The id does not detect a writer whose
process memory was cloned with the disks, as by resuming a virtual machine's snapshot twice.

## Where it is checked

| What | Carries | Checked by |
|---|---|---|
| A saved cache | The position of its marker | `CacheWriter`, against the first lineage |
| A call to the log | The client's highest position | The log node, once it has committed that far |
| A page image, or a page's changes | The epoch of its LSN | The client, against its lineage |
| A page node's runs | The lineage through their end | The node, against the log's; and each run against the last |

## Wrong guesses

- **Checking on connect is enough for page reads,** since a restore breaks every connection. It is not: a page node that
  is behind the fork passes the check, and then follows the new history on the same connection.
- **One epoch id in each batch of replies.** A node in an epoch that the client has not heard of is either ahead or foreign,
  and a replica that is cut off from the log cannot tell. The epoch of each reply's own LSN is always one that the client knows.
  It costs 9 bytes a reply.
- **The id belongs in the epoch record.** Then every record length in every test changes, and a subscriber that starts in the
  middle still needs the list. Streams send the list instead.
- **Keep the last 1,024 epochs.** Each short-lived SQLite writer opens an epoch, so a pin could outlive that. The list now reaches
  back to the horizon and the log's start, and 1,024 further.
- **A follower can refute any position.** One that lacks the client's newest epoch sees the same mismatch as a restored one. It
  answers only after it has committed the client's LSN.

Version 1 has no ids. All of its epochs count as one, with the id 0, so its runs and `last-record` files need no migration,
and the first new epoch after a restore still refutes them. Its saved caches are dropped.

## A compute whose log is replaced

It could clear its cache and follow the new history. But snapshots in progress, SQLite's own page cache and session tokens
all hold LSNs of the old one, and its visible LSN might have to go backwards. It stops instead, and says why.

## The wait for page nodes

Restarted log nodes waited 3 s for observers. With page nodes 6 s late, old disks acknowledged two commits of a new history.
They now wait without a timeout for one copy of each shard: a shard with no copy serves no miss anyway. A copy with an
empty disk proves nothing, so it counts only when all copies have reported. The override is a command, not a setting, so that
it cannot stay on.

## A page node that starts while the log is down

A page node may start to serve once it has reached the other copy's LSN. That compared only LSNs, so with the log paused a node
with runs of another history reported `running`. Computes rejected its images, but took its progress. It now reads one page
from the other copy at its own LSN, and compares the epoch. A node that is ahead of that copy waits for the log.

## Tests on real processes

| Test | On 23d1ca3 |
|---|---|
| `drops_a_saved_cache_after_a_restore_of_every_directory` | The replica read 1000, the primary 100, and the promoted replica spent it |
| `drops_a_saved_cache_after_the_database_is_created_again` | The same |
| `fails_a_page_node_whose_runs_are_of_another_history` | It was `running` |
| `rejects_pages_of_a_restored_history_before_it_hears_from_the_log` | A read at one LSN gave 1000, and then 105 |
| `acknowledges_no_commit_on_old_log_disks_while_the_page_nodes_are_late` | A commit was acknowledged after 3.1 s |
