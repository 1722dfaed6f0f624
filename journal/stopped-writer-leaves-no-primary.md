# A restart without the last writer leaves no primary

- **Found by** the tester of balances, in the review of [restart-undoes-promotion.md](restart-undoes-promotion.md).
- **Promise:** The changelog: "A `primary` node that starts together with the log takes the role."
- **Symptom:** After `promote replica-0` and `SIGTERM` to every node, all but `replica-0` started together. They were ready, but commits got `READONLY` with
  the stopped replica's address for all 15 s of the check, in 6 of 6 runs. A `primary` that started 2 s later committed in 3 of 3. The cluster had no candidate.
  `SIGKILL` has the same result, and so does a start of `primary` during a log election.
- **Cause:** For its first second, a log leader reports any writer with an address as active. A starting node repeats its check of
  `Condition::VacantOrLastWriter` only for `ReadOnly { primary: None }`, so here it checks once. By the code, a clean stop was not affected before 3992265.
- **Open.** A fix to try: have the status tell an assumed writer from one with a stream, and repeat the check while it is assumed.
- **Test:** `tests/bugs/manual/stopped_writer_leaves_no_primary.py`.
