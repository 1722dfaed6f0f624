# The resend of a forgotten UUIDv7 does not settle it

- **Found by:** a review of the documents ([contradictions.md](../../design/contradictions.md), CON10).
- **Promise:** After `UNKNOWN`, a resend of the id settles the outcome.
- **Symptom:** After 4 million later commits, two minutes at 30,000 a second, the resend gets `EXPIRED`. It does not run twice.
- **Cause:** The log archives undated ids and those with `SINCE`, but no UUIDv7.
- **Failed attempt:** With `IdAge::is_archived` true for dated ids, the resend settles against the log in memory. But every new UUIDv7 then waits for a search of the log, which fails
  `dated_ids_are_not_searched_in_a_log_without_undated_ids`. Six tests that expect `EXPIRED` fail too. It was not run on the real log.
- **Fix:** The log keeps [30 million dated ids](../../design/dated-ids.md) in files of their own, and the primary searches them only for an id that would get `EXPIRED`.
- **Test:** `resend_settles_a_forgotten_uuid`, and `tests/bugs/fixed/evicted_since_id_runs_again.py` on real processes.
