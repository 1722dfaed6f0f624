# In a daemonized child, the library closed descriptors of the application

- **Found by:** a review of the library's effects on its host process, and then a script.
- **Symptom:** A child closed all descriptors, opened its own files and connected. Its writes to one file went to the node's socket.
- **Cause:** The child dropped the parent's socket by its number, which was now the file's. The epoll instance, the timer and the file of the usage hints had the same defect.
- **Fix:** A socket is closed only while `fstat` still gives its inode. A child forgets the epoll instance and the timer, which have no inode of their own. A reader closes the file of the hints once it is mapped.
- **Test:** `daemon_child_loses_descriptor` for SQLite, and `daemon_child_loses_reader_descriptors` for the others.
- **Cost:** Two `fstat` calls for each connection. A child keeps two unused descriptors of each inherited reader that had a pollable one, until it calls `exec`.
