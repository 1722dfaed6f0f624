# A test assumed the order of two sessions' commits

- **Found by** a developer: `a_query_waits_for_its_own_commit_and_keeps_its_lsn_through_a_wait` failed 1 of 14 runs on two busy cores.
- **Cause:** it took the history's first commit for the large one, but the other session's small commit, 500 ms later, can finish first.
- **Fix:** the test selects the large commit. The assertions are unchanged.
- **Review,** by a tester who did not write it: the test was wrong, since nothing orders two sessions. It is as strict: the selected commit must still have 1,992 pages.
