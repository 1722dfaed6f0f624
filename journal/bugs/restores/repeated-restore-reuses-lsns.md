# Two restores of one copy can share LSNs

**Open until 0.5.0.** A review of the project's caveats found it. `tests/bugs/fixed/repeated_restore_reuses_lsns.py` shows a second restore that continues below the first.

**Fixed while one log machine keeps its restart record.** The record, which no copy includes, now holds the highest LSN that its node has written, and a default gap
starts above that. `repeated_restore_continues_above_what_the_restart_records_have_seen` fails without it. The script's first form is now its `--control`.
Each such restore uses one of the 127 default gaps.

**Why no default excludes the rest.** After a reboot of all three, or `porthold down`, once every directory is copied back, both restores start from the same bytes, and a client's token is a bare LSN.
The second must start above all that the first issued, and only the clock and chance differ between them.

- A random gap is lower half of the time, and overlaps with the probability that `docs/reference/restores.md` states.
- A gap from the clock needs a bound on the log's rate. At 1 GB/s, 2^53 LSNs last 104 days, so an older copy could not be restored. With a lower bound, a faster history always collides, and so does one after a clock step.
- A file beside the data directory would outlive a reboot, but the documented service's user cannot write there.
- A token that names its history would turn the collision into an error, but it is no longer an integer that JavaScript holds exactly. That changes every client.

`--above` supplies the missing knowledge.

**Fixed in 0.5.0** by [incarnations](../../design/incarnations.md). The script is now in `tests/bugs/fixed`.
