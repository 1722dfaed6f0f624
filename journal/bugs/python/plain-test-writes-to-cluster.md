# A plain test wrote to the cluster

- **Found by:** The Django tester.
- **Symptom:** `manage.py test` deleted the cluster's rows if it selected only `unittest.TestCase`s.
- **Cause:** Django creates a test database only for the aliases that a test declares.
- **Fix:** While the runner's environment is set up, the engine creates that database at its first use.
- **Test:** `tests/bugs/fixed/plain_test_writes_to_cluster.py`.
- **Cost:** It reads Django's private `_TestState`, since there is no public flag.
