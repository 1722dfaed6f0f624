# A candidate waited up to 10 s after a lost vote

- **Found by:** A tester, by reading.
- **Symptom:** After [slow elections](slow-sync-prevents-election.md), a lost request, a lost response or a split vote cost 16 election timeouts, even with fast disks.
- **Cause:** The longer timeout is for a voter that is saving its vote, but it applied to every candidacy, and each request was sent once.
- **Fix:** It applies only while a running voter has not answered. The candidate repeats that request once in each election timeout.
- **Test:** `backs_off_only_while_a_running_voter_has_not_answered` in `porthold-log`. It was not shown on real processes, which takes five failed elections and then one lost message.
- **Cost:** One more small message for each slow voter and election timeout.
