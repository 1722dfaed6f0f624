# A byte-order mark was refused, and a carriage return hid its error

- **Found by:** A tester.
- **Symptom:** `porthold.connect` refused a cluster file with a byte-order mark. For CR line ends, the message overwrote its own cause on a terminal.
- **Cause:** The wheel decoded plain UTF-8. The TOML error quoted a line that had carriage returns.
- **Fix:** The wheel skips the mark. The quoted line ends at a carriage return, which the message names. TOML allows no such line ends.
- **Test:** `test_reads_a_cluster_file_as_editors_save_it` and `names_a_lone_carriage_return_without_printing_it`.
- **Cost:** None.
