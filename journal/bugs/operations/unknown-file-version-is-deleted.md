# A log node deleted a segment of a newer version

The upgrade tester found it, by writing the next version and a valid checksum into a header.

**Cause.** Loading took every header error for damage, although `decode_header` tells an intact foreign header from a corrupt one.

**Fix.** The node refuses to start, and names the file. That holds for id files, and for files of another database, too. Loading stops at the first
damaged file, so a foreign file behind a damaged one is still not examined.

**Test.** `tests/bugs/fixed/unknown_file_version_is_deleted.py`.

**Cost.** None.
