# Recovery filled a low disk

The log's tester found it: one restart of a full node used its 763 MiB of reserve. It then failed at every start, although its segments were obsolete.

**Cause.** The space check and truncation ran only after recovery. Each process also got five more segments, so a few restarts did the same.

**Fix.** Recovery checks the space after each packet, and stays `loading` while the disk is full. On a low disk it removes what the source has truncated or a snapshot has replaced.
A process may take at most a third of the space that was free when it found the disk low. A full node fetches no snapshot files.

**Test.** `recovery_stops_on_a_full_disk_and_resumes_once_the_others_truncate`.

**Cost.** A node whose copy needs more than that part of the 1 GiB reserve now waits for truncation or more space, although the copy might have fitted.
