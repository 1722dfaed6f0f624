# In a daemonized child, an embedded compute discarded the input of the application's socket

- **Found by:** the search for other cases of [daemon-child-loses-descriptor](daemon-child-loses-descriptor.md).
- **Symptom:** The parent had opened and closed a database without `node`. The child closed all descriptors, opened sockets and connected. One socket lost its input. With a file at that number, the open failed with `EPERM`.
- **Cause:** Tokio keeps one socket for signals in a static, and each new runtime drains a duplicate of its number. No setting turns that off while another crate of the build needs signals.
- **Fix:** The first runtime opens a marker. If its inode has changed, no later runtime starts, and the error says to daemonize first or to attach to a node.
- **Test:** `daemon_child_loses_socket_input`.
- **Cost:** One descriptor. Such a child cannot embed a compute, which it could before only by damaging one of its own sockets or pipes.
