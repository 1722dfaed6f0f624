# The tester of hooks

Tested the changes of e83466e, 7fd0a05, aeb7e7d and 347d347. b6a09c5 was only read.

## What held

- 225 cases each on SQLite 3.40.1 and 3.54.1: nine statements behind a blob, two kinds of `RETURNING`, `incremental_vacuum` and `journal_mode`, run directly,
  in an SQL function and after a new trace callback. No write succeeded uncommitted, and no FTS4 or FTS5 index lost a term.
- A starting primary took its role with the log's leader killed 0.2, 0.6, 0.9 and 1.1 s after its election, once each.

## Leads

- By the source, `check_commit` is skipped on a plain connection too if the main file has a write lock and no changed page.
- `wait_for_promotion` reads the status again after a refusal. If the assumed writer expires in between, after `WRITER_EXPIRY`, the node may give up.
- Not run: a dropped `WriterQueue`, its commit hook under load, `Duration::MAX` as a timeout of discovery, and other modules' flushes behind a `RETURNING`.
