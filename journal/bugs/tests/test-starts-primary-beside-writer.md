# A test started the primary while another writer could be active

- **Found by** a developer: `starts_a_replica_cold_after_a_pause_across_more_epochs_than_the_log_remembers` once got `READONLY primary=none` for 90 s on four busy cores.
- **Cause,** by reading: the test dropped its last writer together with its runtime, so no close was sent. A forwarded writer then counts as active for a second, and a `primary` node that starts meanwhile stays a replica.
- **Fix:** the test waits until the log reports the writer as inactive. The failure was not reproduced.
- **Review,** by a tester who did not write it: its checks of old epochs are as strict, but the failure was the product's, and the wait hides it.
  See [restart-leaves-no-primary.md](../compute/restart-leaves-no-primary.md), and remove the wait with that fix.

The wait was removed again: the test was right, and [restart-leaves-no-primary.md](../compute/restart-leaves-no-primary.md) has the fix.
