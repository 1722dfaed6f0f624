# A candidate that is shutting down takes the primary's role

- **Found by:** the failover tester, as a lead.
- **Symptom:** The candidate accepted no commit, so a failover lasted 2.3 s instead of 0.3 s.
- **Cause:** Its election ran until its last request had ended.
- **Fix:** A shutdown first ends the candidacy. A promotion that is already under way still finishes, and the node then resigns.
- **Test:** `tests/bugs/fixed/stopping_candidate_takes_role.py`.
- **Cost:** None.
