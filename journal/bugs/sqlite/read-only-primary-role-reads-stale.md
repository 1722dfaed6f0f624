# `role=primary` with `mode=ro` read stale data

- **Found by:** A tester of the [removal of the read leases](../../design/read-leases.md), which caused it. No release had it.
- **Symptom:** With no fault, `node=replica-0&role=primary&mode=ro` missed 88 to 160 of 300 acknowledged commits.
- **Cause:** A read asked the log only if the connection was writable, which `mode=ro` and `SQLITE_OPEN_READONLY` also decide.
- **Fix:** The URI's role is an option of its own, and the URI of a `Database` keeps it.
- **Cost:** Such a read asks the log, as the manual says.
- **Test:** `tests/bugs/fixed/read_only_primary_role_reads_stale.py`.
