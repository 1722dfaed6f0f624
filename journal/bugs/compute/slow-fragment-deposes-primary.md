# A primary loses its role on a link of 30 kB/s

- **Found by:** the developer who fixed [large-commit-loses-primary-role.md](large-commit-loses-primary-role.md).
- **Promise:** A running primary keeps its role.
- **Symptom:** A candidate took over during a commit of 400 kB at 30 kB/s, in 5 of 5 runs. At 300 kB/s it did not.
- **Cause:** The leader hears a writer once for each whole fragment of 64 KiB, and reports it as inactive after 1 s.
- **Fix:** The leader counts the bytes of an incomplete fragment as activity, and the writer sends packets of at most 16 KiB. A second connection for heartbeats
  [did not help](../../design/writer-heartbeats.md), which also has the costs.
- **Test:** `tests/bugs/fixed/slow_fragment_deposes_primary.py`.
