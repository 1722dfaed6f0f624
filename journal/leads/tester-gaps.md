# The tester of gaps

## What held

Four random runs on `99c7249` had 8 restores by the manual, from log disks copied at different times, some with a reboot or an interrupted first start.
32 restarts followed, most with one damaged or empty log disk. No commit or id was lost, and no disk was refused.

## Leads without a run

- Restores of an imported database, and of a truncated log.
- A crash in `forget_entries_after`, between the new id files and the entries that they cover ([since fixed](../bugs/restores/interrupted-recovery-forgets-ids.md)).
- A marked disk that is damaged while the other two are not yet marked counts as lost, so those may start without a gap ([since fixed](../bugs/restores/damaged-marked-disk-resumes-lost-history.md)).
- A cold primary of a copy that keeps every compute and page address, and one log address, passes `matches_client_addresses`.
- A cold, partly proxied node that also has a proxy for a page node still needs two log nodes.
