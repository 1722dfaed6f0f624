# A large commit exceeds the services' documented memory (open)

**Found by** a tester. One SQLite transaction of 480 MB took page nodes to 1.1 GB, and a log node to 1.0 GB.

**Cause.** A record is received and applied whole. A page node holds the batch and a memtable of the same size. By reading, each subscriber of a log node has its own copy.

**Fix.** None was tried. The stream, the memtables and the runs would all need to hold a part of a record.

**Test.** `tests/bugs/open/large_commit_exceeds_service_memory.py`.
