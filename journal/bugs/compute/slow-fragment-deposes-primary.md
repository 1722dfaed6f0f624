# A primary loses its role on a link of 30 kB/s

- **Found by:** the developer who fixed [large-commit-loses-primary-role.md](large-commit-loses-primary-role.md).
- **Promise:** A running primary keeps its role.
- **Symptom:** A candidate took over during a commit of 400 kB at 30 kB/s, in 5 of 5 runs. At 300 kB/s it did not.
- **Cause:** The leader hears a writer once for each whole fragment of 64 KiB, and reports it as inactive after 1 s.
- **Open,** and not attempted. The leader sees only whole HTTP/2 frames, so a fix would have to count the connection's bytes as the writer's activity.
- **Test:** `tests/bugs/open/slow_fragment_deposes_primary.py`.
