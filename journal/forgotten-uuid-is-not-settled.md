# The resend of a forgotten UUIDv7 does not settle it

- **Found by:** a review of the documents ([contradictions.md](contradictions.md), CON10).
- **Promise:** After `UNKNOWN`, a resend of the id settles the outcome.
- **Symptom:** After 4 million later commits, two minutes at 30,000 a second, the resend gets `EXPIRED`. It does not run twice.
- **Cause:** The log archives undated ids and those with `SINCE`, but no UUIDv7.
- **Open,** with no attempt. The free part of `commit_id_budget` could hold them too, for an hour at that rate. Every such commit would then cost a search and about 240 bytes of writes.
- **Test:** `resend_settles_a_forgotten_uuid` is expected to fail.
