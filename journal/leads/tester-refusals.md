# Leads of the tester of refusals

This covers `f67a3c5`, `4dffe88`, `96f60f6` and `57899a2`, with Python 3.11 and SQLite 3.40.1.

## What held

- 892 combinations of an open cursor or blob and a second statement, with triggers, FTS, R-trees, savepoints, callbacks and `porthold_execute`.
  Apart from the reported bugs, each write committed at once or failed, and no refusal harmed the open statement.
- 8 kinds of commit with an unconfirmed `SESSION` token, after a restore, a primary's restart, a full restart and a second restore.
  All 32 resends returned their first outcome. All 32 new commits got `TOOOLD`, and the balance did not change.
- `restore_after_vote_refuses_pin`, `restored_commit_gets_tooold` and `restore_revives_replaced_tail`, once each.

## Leads

- A `RETURNING` that finishes while a later writable blob is open commits only as the blob closes, with no index too.
- The table of refused uses in `docs/guide/sqlite.md` omits a write behind a writable blob.
- Not run: other drivers and SQLite versions, refusals after read errors, retries after `SQLITE_BUSY`, an interrupt during a refusal, and `committed_lsn` after a checkpoint's installation.
