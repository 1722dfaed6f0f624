# A slow rebuild filled the disk of the only intact copy

**Found by** the page service's tester, with a link of 1 MB/s and overwrites of 8 MiB/s. The source kept 175 MiB of removed runs open.

**Cause.** A transfer held every run that it had not sent, however often merges replaced them.

**Fix.** Before each flush and merge, a source that lacks the space for a collection takes merged runs from its transfers, newest first. A transfer fails when it reaches one, and resumes.

**Test.** `an_export_keeps_merged_runs_only_while_there_is_space`, and `tests/bugs/manual/rebuild_fills_source_disk.py`.

**Cost.** On a tight disk, a rebuild cannot finish while the oldest run is replaced faster than it is copied.
