# Any URI accepts the parameters of a handle

- **Found by:** the tester of SQLite modules. It is a regression of [connect-drops-uri-parameters.md](connect-drops-uri-parameters.md).
- **Promise:** An unknown or repeated URI parameter is an error.
- **Symptom:** `role=replica&handle_role=primary` opens as the primary and commits. `handle_mode=ro` is accepted and has no effect.
- **Cause:** `UriOptions::parse` strips `handle_` from every key, also in a URI with no `handle`.
- **Fix:** The prefix is known only in a URI that has `handle`, which `Database::get_uri` writes.
- **Test:** `refuses_bad_uris_with_a_reason`, and `tests/bugs/manual/handle_prefix_overrides_role.py`.
