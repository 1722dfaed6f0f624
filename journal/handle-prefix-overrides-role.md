# Any URI accepts the parameters of a handle

- **Found by:** the tester of SQLite modules. It is a regression of [connect-drops-uri-parameters.md](connect-drops-uri-parameters.md).
- **Promise:** An unknown or repeated URI parameter is an error.
- **Symptom:** `role=replica&handle_role=primary` opens as the primary and commits. `handle_mode=ro` is accepted and has no effect.
- **Cause:** `UriOptions::parse` strips `handle_` from every key, also in a URI with no `handle`.
- **Fix:** None yet.
- **Test:** `tests/bugs/open/handle_prefix_overrides_role.py`.
