# A no-break space gave a misleading error

- **Found by** a review of the project's issues: the message was about a missing quote.
- **Cause:** the quoted line looked valid.
- **Fix:** the error names an invisible character in its line.
- **Test:** `tests/bugs/fixed/no_break_space_message.py`.
- **Cost:** none.
