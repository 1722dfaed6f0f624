# A full-text index with a quote in its name cannot flush behind a `RETURNING`

- **Found by:** the developer of [quoted-nested-write-defers-commit.md](quoted-nested-write-defers-commit.md).
- **Symptom:** For a table such as `"payer's_notes"`, the flush was still refused, as in [refused-flush-loses-fts-terms.md](refused-flush-loses-fts-terms.md).
- **Cause:** The check split the statement at each quote, and so missed the shadow table's name.
- **Fix:** `split_quoted_name` takes two quotes for one. It has no cost.
- **Test:** `full_text_index_with_a_quote_in_its_name_flushes_under_an_authorizer`.
