# Unissued LSNs, UUID spellings and wrong clocks

Directed tests of `faf9f36` found five ways in which a commit ran twice, overwrote another, or got the wrong error.
This entry reverses one decision of [commit-ids.md](commit-ids.md): an id from the future is no longer refused.
The rejected options were judged on paper, and no throughput was measured.

## LSNs that the log never issued

`SINCE 1800000000` never expired, and a `CHECKLSN` past the log's end always passed.

| Limit for both | Verdict |
|---|---|
| The primary's durable LSN | A replica can serve an LSN before the primary has its acknowledgement, and SQLite's chain checks LSNs that are still queued |
| The log's end by ReadIndex, for each commit | A round trip for every valid commit |
| The end of the sequenced records, with the epoch confirmed only for a refusal | **Chosen.** A valid commit pays one comparison. A deposed primary answers `READONLY` or `TIMEOUT` |

The id is looked up first, so its outcome is still returned. A refusal is no outcome, and a wrong number that the log has
passed cannot be told from a real LSN.

`without_resend` had used `since = u64::MAX`. A new field would break every struct literal of `Transaction`, so it marks its
id with a prefix, which the client port refuses.

## A conflict that is not yet durable

It gave `TIMEOUT`, or `READONLY` after a takeover, both of which say that the attempt left nothing behind. That path dated
from when a conflict had no record. The simulation missed it because its checker had a second counter that allowed exactly
this. The counter is gone, and a conflict waits as a success does.

## Letter case

A UUID is now stored under the hash of its lower case. Stored hashes cannot be converted, so a lookup tries the spelling as
sent, then lower case, then upper case. The order matters: if an old release committed both spellings, each keeps its own
outcome. It costs a UUID one more hash and lookup. One stored in mixed case is found only by that spelling.

The forms with and without hyphens stay different ids. Only the first has an age, so a resend in the other form would
skip the check of that age.

## Ids from the future, and ids of format 1

A primary 8 hours ahead accepted an id of its own time. Forgetting it raised the watermark, which expired every correct id.
Separately, format 1 stored no age, so its UUIDv7 ids are in the archive, where no dated id looked.

| Option | Verdict |
|---|---|
| Refuse future ids by the live clock | A primary that is ahead still raises the watermark, and one that is behind refuses every correct id |
| Remember the set of forgotten seconds, not their maximum | A client that stays 8 hours ahead covers every second in advance |
| Flag future ids in the record, with a second watermark for the search | New formats for records, id files and backups, and no help for format 1 |
| Store a future id as undated, and search the archive for every UUIDv7 | **Chosen.** One rule for both faults, and no format changes |

An id is from the future if it is over 10 s ahead of the primary's clock or of the log leader's, which each acknowledgement
carries. Raising the watermark wrongly thus takes both clocks. One that is behind costs disk: every UUIDv7 is archived until it
is corrected, and `commit_future_ids_total` counts them.

The search is the cost that made the first design refuse this option. So an acknowledgement also carries the LSN at which the
archive starts, and a primary that has forgotten no undated id above it skips the search. A database with only dated ids
never searches. One forgotten undated id makes UUIDv7 commits search until it expires.

What remains: a future id has an undated id's guarantee. A resend runs again if it comes after both 24 hours and 4 million
commits, and no UUIDv7 as new has been forgotten. Keeping it until then would let an id of the year 2100 hold its file for ever.

## Tests

The new tests were copied onto `faf9f36`, with only their clock set-up adapted. The test of a restore's gap cannot be built there.

| Test | On `faf9f36` |
|---|---|
| `lsn_past_the_end_is_refused_and_does_not_use_up_the_id`, and the client port's bad input | The commit succeeds |
| `conflict_is_unknown_until_it_is_durable`, and its variant with a takeover | `TIMEOUT`, and `READONLY` |
| `a_uuid_v7_of_version_1_is_found_after_the_primary_has_forgotten_it`, on files from `23d1ca3` | LSN 4601 instead of 197 |
| `a_stored_uuid_is_recognized_in_either_letter_case`, on files from `faf9f36` | LSN 69340362 instead of 213 |
| `id_from_the_wrong_clock_of_the_primary_or_the_log_expires_no_other` | A correct id gets `EXPIRED` |
| `primary_whose_clock_is_behind_commits_correct_ids_once` | A correct id gets `ERR` |

The simulation now sends unissued LSNs and ids from the future. Three seeds failed at first, because its model took a future id
with `SINCE` for a dated one. It is stored as undated, since a UUIDv7 may be resent without its `SINCE`.
