# Commands that destroyed live data

Each of these guessed from the data that it was safe to overwrite: a size that is a multiple of 8,192 meant raw
pages, and a log under 64 KiB, or a history directory, meant a benchmark's database. The guesses are replaced by
stated intent, or by proof that the command made the thing that it replaces.

## The audit

Every write, rename and removal in `porthold`, `porthold-cluster` and `porthold-harness` was read. The tests are in
`data_protection.rs`, and each failed on the first release's code at its first case.

| Command | On the first release | Now |
|---|---|---|
| `restore archive.tar` | Overwrote pages | Needs `--raw`, which refuses a backup |
| `bench --cluster` | Ran on a database with a real commit | Needs `disposable` |
| `fault lag --bytes` | Wrote filler, and then said so | Needs `disposable` |
| `fault wipe-disk '*'` | Deleted every copy | Needs `--force` |
| `credentials`, after the three TLS files were replaced | Issued under the stale `ca.key`, which no client trusted | Refused before any write. Files are replaced by rename |
| `bench --json scenario.toml` | Replaced the scenario, or any file, with the report | Replaces only a report or an empty file |
| `add-replica`, `node --cold` | Deleted an unrelated `replica-0/` or `data/` | Refused |
| `up` with a leftover `creating` marker | Wiped every log and page disk. A balance of 100 read 0 | Deletes nothing |

`export`, `init`, a restore into a written database and `bench --dir` already refused. `remove-replica` and
`up --replicas` drop only what a compute can recompute.

## Where the disposable mark lives

| Option | Verdict |
|---|---|
| A log record | A copied cluster file could not forge it, but it changes the log's format and needs a running cluster to answer |
| Infer it from `fill_seed` | Another guess: a backup carries the seed |
| A key of the cluster file | Chosen. It stands beside the identity, which every admin request names, so a test cluster's file cannot reach another database on the same ports |

`up --disposable` refuses an existing database, and a backup does not carry the mark.

## Knowing that a disk is lost

Counting the nodes of one command misses two commands in a row.

| Option | Verdict |
|---|---|
| Require the peers to be `running` | Refuses `kill '*'` and then one wipe, which is within the budget |
| Look for a missing directory | Misses a wiped node that was started and could not finish |
| The supervisor remembers its wipes | It does not see a rebuild end, or survive `down` |
| The node keeps a file, `rebuilding`, from a start on an empty disk until it serves | Chosen |

The supervisor checks it, so two concurrent wipes cannot both pass. A local node counts as `loading` until the file
is gone. Otherwise a script could see `running`, kill the node before the removal, and be refused. A node that is
repairing damaged files has no marker and is not detected.

## Resuming a creation

The wipe assumed that no commit precedes the marker's removal. That is false if `porthold node` runs the
directory after an interrupted `up`. Now `--create` goes only to the nodes with no file, and the log's own recovery
rule decides whether they are new or lost. See also `interrupted-creation-does-not-start.md`.
