# A parameter that is appended to `get_uri` contradicts the `Database`

- **Found by:** the tester of the Rust interfaces, as a [lead](../../leads/tester-handles.md).
- **Symptom:** An appended `role=primary` made a `Database` with `mode=ro` writable. With an appended `consistency=latest`, one with `lsn` still read at that LSN.
- **Cause:** `mode=ro` is inherited as `handle_role=replica`, which a later `role` replaced. `lsn` takes precedence over `consistency`, whichever was appended.
- **Fix:** An inherited `role=replica` keeps the connection read-only. `consistency=latest` beside an inherited `lsn` is refused.
- **Cost:** A program that wants either must open another `Database`. A URI that itself has both `lsn` and `consistency` reads at `lsn`, as before.
- **Test:** `connections_of_a_database_have_the_parameters_of_its_uri`.
