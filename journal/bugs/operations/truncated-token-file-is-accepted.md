# A truncated token file was valid

- **Found by** a review of the project's leads.
- **Symptom:** after an interrupted copy, 16 characters of a token were a token, and a part of `accepted.tokens` revoked the rest.
- **Cause:** neither file showed its length.
- **Fix:** a generated token has a prefix and a fixed length, and a generated list lies between two lines of one tab. A list of 0 bytes is invalid. A reload also refuses any token that is the start of a previous one. A handwritten or older token that is truncated before a node starts cannot be recognized.
- **Test:** `tests/bugs/fixed/truncated_token_file_is_accepted.py`.
- **Cost:** release 0.5.0 refuses the new list, which exists only during a rotation.
