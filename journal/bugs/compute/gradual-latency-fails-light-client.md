# A gradual rise of the page nodes' latency gets a light client refused

- **Found by:** a tester, with a proxy that raises the latency to 150 ms within 1 s.
- **Promise:** A read is refused only if it would probably miss its timeout.
- **Symptom:** Of 100 misses a second, 194 are refused. One step to the same latency refuses none. Commits that fetch fail likewise.
- **Cause:** Not confirmed. The window probably takes the rise for a queue, and drains to one request. Its [slower probing](light-fleet-starves-commits.md) can lengthen the recovery: at 50 reads a second and 200 ms, 128 failed instead of about 75.
- **Fix:** None was tried. The bug is open.
- **Test:** `tests/bugs/open/gradual_latency_fails_light_client.py` is expected to fail.
