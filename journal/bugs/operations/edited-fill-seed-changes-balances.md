# An edited `fill_seed` changed balances

- **Found by** the upgrade tester: one read at one LSN had two answers.
- **Cause:** no file recorded the seed.
- **Fix:** each node records `page_count`, `shard_count` and `fill_seed` in its file `parameters`, and refuses a change. A node without the record, `export` and `import` compare with a running log node. For the case that none answers, see `edited-fill-seed-passes-check.md`.
- **Test:** `tests/bugs/fixed/edited_fill_seed_changes_balances.py`.
- **Cost:** a start without the record takes up to 2 s longer while no log node answers.
