# A test's new cluster took the port of another test's stopped one

- **Found by** a developer: in 1 of 4 runs of the command tests, `up` failed with `Address already in use`.
- **Cause:** only a running supervisor reserves a local cluster's ports. After `down`, 3 of 12 ports were free, and after an import into a new directory 6 of 16. The others had connections in `TIME_WAIT`. If a concurrent test drew a free one, the second cluster to listen failed.
- **Fix:** the tests' workspace reserves the ports of its stopped clusters. `up` is unchanged: a user's stopped cluster has no process that could hold them.
- **Test:** with all but 900 ports of the range taken, 44 of the tests failed 1 of 4 runs before, and none of 4 after.
- **Remaining window:** the time between the exit of `import` or `bench` and the reservation.
- **Review,** by a tester who did not write it: the fixture was wrong, and the tests are as strict. No assertion changed, and a reservation does not listen,
  so a stopped node still refuses connections and a leaked listener still makes `up` fail.
