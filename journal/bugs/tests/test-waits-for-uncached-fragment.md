# A test waited for a page that is not always cached

- **Found by** a developer: `keeps_commits_in_order_while_their_waits_overlap` timed out once under load.
- **Cause:** it holds one fetch, and waited for the second commit's page to be cached. Once the held fetch is 20 ms late, a commit rightly fetches only a fragment, which is not cached.
- **Fix:** the test waits for that page's reply, and then until the held load is the only one in progress. The assertions are unchanged.
- **Test:** with a delay of 100 ms between the two commits, the old form timed out and the new one passed, in one run each.
- **Review,** by a tester who did not write it: the test was wrong, since nothing promises to cache that page.
  It is as strict: page 3 must still be fetched while page 1 is held, and the commits must keep their order.
