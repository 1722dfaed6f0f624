# A fleet of light clients does not yield a link to commits

- **Found by:** a developer, in the routing simulation, while checking the second fix of [light-client-under-jitter.md](../clients/light-client-under-jitter.md). It was not run on real processes.
- **Promise:** A lower priority yields first in a queue that other computes share.
- **Symptom:** 100 replicas fetch 50 pages a second each, beside 1,000 fetches of commits. After a cut of the links to 3,000 a second, 5% of the commits' fetches succeed,
  with or without that fix. Beside 40 replicas at 200 a second, all do.
- **Cause:** Not traced. A light client's replies are far apart, so a growing queue may look like a step in the latency.
- **Open,** with no attempt.
- **Test:** `fleet_of_light_clients_yields_a_link_to_commits` is expected to fail.
