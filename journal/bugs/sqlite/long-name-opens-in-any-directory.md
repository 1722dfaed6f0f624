# A long name opened in any directory

- **Found by:** A tester of the SQLite library.
- **Symptom:** A database whose file name had 56 to 64 bytes opened under another directory's name.
- **Cause:** The recorded name had no room for the directory's checksum, and a name with no directory matches in any.
- **Fix:** The checksum is kept, and a second one replaces the end of the file name.
- **Cost:** 0.5.0 cannot open a new database with such a name. One that it recorded has no directory, and still opens in any.
- **Why that has no fix:** 0.5.0 recorded the same bytes for `/srv/production/NAME`, `/srv/staging/NAME` and `NAME`. Any rule gives the three clusters one answer for a path, so it either accepts the wrong directory or refuses the owner. Recording the directory of the first later writer was considered. If that writer is the wrong one, it locks the owner out for good, and it also refuses programs that use two directories, as 0.5.0's manual allows. `tests/bugs/open/name_without_directory_opens_in_any.py` shows the case.
- **Test:** `tests/bugs/fixed/long_name_opens_in_any_directory.py` and `long_file_name_matches_only_in_its_directory`.
