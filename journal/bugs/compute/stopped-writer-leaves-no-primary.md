# A restart without the last writer leaves no primary

- **Found by** the tester of balances, in the review of [restart-undoes-promotion.md](restart-undoes-promotion.md).
- **Promise:** The changelog: "A `primary` node that starts together with the log takes the role."
- **Symptom:** After `promote replica-0` and `SIGTERM` to every node, all but `replica-0` started together. They were ready, but commits got `READONLY` with
  the stopped replica's address for all 15 s of the check, in 6 of 6 runs. A `primary` that started 2 s later committed in 3 of 3. The cluster had no candidate.
  `SIGKILL` has the same result, and so does a start of `primary` during a log election.
- **Cause:** For its first second, a log leader reports any writer with an address as active. A starting node repeats its check of
  `Condition::VacantOrLastWriter` only for `ReadOnly { primary: None }`, so here it checks once. By the code, a clean stop was not affected before 3992265.
- **Fix:** The node repeats the check for 1.5 s for any writer. It stops earlier if a writer with an address appends, which shows that it runs.
- **Cost:** A `primary` node that starts beside an idle promoted replica is ready up to 1.5 s later.
- **Tests:** `starting_primary_waits_for_the_expiry_of_a_node_unless_that_appends` fails without the fix. `tests/bugs/manual/stopped_writer_leaves_no_primary.py` uses real processes.
