# Some candidates never load the primary's pages

- **Found by:** the requests' tester, by reading.
- **Promise:** Every 10 s, a candidate loads the pages that the primary reuses.
- **Symptom:** Three candidates lacked the primary's 50 pages after 28 s: a replaced `primary`, and, despite `SIGHUP`, one whose primary was added after its start and one whose primary had moved.
- **Cause:** `Prewarmer` reads `node.candidate` instead of `is_node_candidate`. It also keeps the cluster file of its start, and `fetch_hot_list` does not use the transport's redirects.
- **Fix:** A reload gives the prewarmer the current nodes. Each round takes the candidacy and the primary's address from them.
- **Test:** `replaced_primary_loads_the_pages_of_a_successor_that_was_added_later`, and `tests/bugs/manual/candidate_skips_primary_pages.py`.
- **Cost:** None.
