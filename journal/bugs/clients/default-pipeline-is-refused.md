# redis-py's default pipeline is refused

- **Found by:** a review of the documents ([contradictions.md](../../design/contradictions.md), CON27).
- **Promise:** redis-py works with its default settings.
- **Symptom:** `MULTI`, with which `pipeline()` begins, gets `ERR`, and no command runs.
- **Cause:** `MULTI` asks for the isolation of several commands, and each commit is a record of its own.
- **Open,** with no attempt. To run the commands as a plain pipeline would let other clients see a part of them. The manual also promises the refusal.
- **Test:** `tests/bugs/open/default_pipeline_is_refused.py`.
