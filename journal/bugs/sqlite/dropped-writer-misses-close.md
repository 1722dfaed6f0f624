# A dropped writer could leave its role taken

- **Found by** a developer, while reading why `new_leader_knows_that_the_writer_has_closed` had failed once under load.
- **Cause:** a writer that reached the leader through a follower gave up that call once the leader answered directly, even before it had sent its close. A dropped writer opens no new call, so the log reported it as silent, and the next `role=primary` needed `takeover=1`.
- **Fix:** a closing writer keeps its route.
- **Test:** `dropped_writer_closes_through_a_follower_although_the_leader_is_reachable_again`. It aims at a window of about 50 ms, so a busy machine can hide the bug from it.
- **A wrong test:** `new_leader_knows_that_the_writer_has_closed` assumed that no election happens before the close is committed, although a dropped writer tells only one leader. That is the likely cause of its failure, which 216 runs did not repeat. It now starts with a stable leader, and waits for the successor to commit the close instead of sleeping.
- **Cost:** none.
