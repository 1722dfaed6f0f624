# A fleet of light clients did not yield a link to commits

- **Found by:** a developer, in the routing simulation, while checking the second fix of [light-client-under-jitter.md](../clients/light-client-under-jitter.md). It was not run on real processes.
- **Promise:** A lower priority yields first in a queue that other computes share.
- **Symptom:** 100 replicas fetch 50 pages a second each, beside 1,000 fetches of commits. After a cut of the links to 3,000 a second, 8% of the commits' fetches succeeded.
- **Cause:** 200 windows of one request are a queue of 67 ms, which no drain removes, so each window took it for its base. It then grew from 1 to 11 in one round trip, as a small window does.
  Together they made a queue of 300 ms, in which the commits' window drained too.
- **Fix:** A base that a drain has left may be a queue. Until the limit reaches 8, the base falls or replies overtake each other, the limit grows by about a twentieth
  in a round trip, and the target has no share of the base. Without the last condition, a light client that had drained by mistake under jitter would stay at one request.
- **Tests:** `fleet_of_light_clients_yields_a_link_to_commits` and `other_fleets_of_light_clients_yield_a_link_to_commits`.
- **Cost:** By arithmetic, a light client whose node becomes slow gradually, with no jitter, can need 30 round trips to reach a window of 8.

| Commits' fetches a second, of 1,000: the worst 2 s from 3 to 23 s after the cut | 70 replicas | 100 | 200 | 100, with a link of 4,000 |
|---|---|---|---|---|
| Before, in the seventh second | 73 | 23 | 93 | 109 |
| A gain of 0.1, from a limit of 1 | 957 | 709 | 498 | 862 |
| A gain of 0.03, from a limit of 1 | 929 | 960 | 773 | 952 |
| A gain of 0.05, from any limit under 8 (chosen) | 903 | 949 | 879 | 816 |

The first 1 to 3 s after the cut still lose commits. A fleet so large that one request from each window exceeds the commits' 150 ms would need windows below one request.
