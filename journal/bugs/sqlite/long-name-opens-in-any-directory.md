# A long name opened in any directory

- **Found by:** A tester of the SQLite library.
- **Symptom:** A database whose file name had 56 to 64 bytes opened under another directory's name.
- **Cause:** The recorded name had no room for the directory's checksum, and a name with no directory matches in any.
- **Fix:** The checksum is kept, and a second one replaces the end of the file name.
- **Cost:** 0.5.0 cannot open a new database with such a name. One that it recorded has no directory, and still opens in any.
- **Test:** `tests/bugs/fixed/long_name_opens_in_any_directory.py` and `long_file_name_matches_only_in_its_directory`.
