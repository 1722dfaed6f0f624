# Read-only pipelines fail commits

- **Found by:** the tester of the operator's tools, with each node in a cgroup at its memory rule.
- **Symptom:** With 2,000 read-only connections that pipelined `INFO`, 13 of 23 commits in 10 s got `OVERLOADED`.
- **Cause:** A commit waited for a round of every ready connection, and was refused for that round's length.
- **Fix:** Connections without the read-write token have rounds and a standing wait of their own. The writers' rounds interrupt those after 1 ms, or after as long as the last of their own took.
- **Test:** `tests/bugs/fixed/info_requests_fail_commits.py`, in which all 332 commits then succeeded. Rust `trusted_round_interrupts_an_untrusted_one_which_then_gets_as_much_time`.
- **Cost:** On a saturated thread each token gets about half, whatever its number of connections. A read-only connection's first command waits one more round.
