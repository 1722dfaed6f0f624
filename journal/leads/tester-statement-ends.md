# SQLite's commit timing and statement ends

`d27f2bca` on real clusters, with SQLite 3.39.4, 3.40, 3.45.3, 3.50.4 and 3.55.0. The finds are in [the default's commit timing](../design/sqlite-commit-timing.md),
[busy-attached-file-defers-commit](../bugs/sqlite/busy-attached-file-defers-commit.md), [rolled-back-write-changes-cache](../bugs/sqlite/rolled-back-write-changes-cache.md),
[retried-release-commits-nothing](../bugs/sqlite/retried-release-commits-nothing.md) and [full-text-rollback-keeps-snapshot](../bugs/sqlite/full-text-rollback-keeps-snapshot.md).
