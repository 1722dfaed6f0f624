# A node cannot roll back during a rotation

- **Found by:** the tester of the ports' memory budgets and of the rotation.
- **Symptom:** After `--rotate prepare` of 0.6.0, a node of 0.5.0 did not start.
- **Cause:** The lines `# begin` and `# end`, which reveal a truncated `accepted.tokens`, are invalid for 0.5.0.
- **Fix:** Both are a line of one tab, which 0.5.0 skips.
- **Test:** `tests/bugs/manual/rollback_during_rotation_fails.py`, which needs the older build. Rust `generated_list_has_only_token_lines_and_blank_lines`.
- **Cost:** The two lines are invisible in an editor.
