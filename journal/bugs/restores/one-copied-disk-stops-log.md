# One copied log disk makes recovery wait for every page node

The recovery tester found it in `3614bc6`. The build before it passes `tests/bugs/fixed/one_copied_disk_stops_log.py`.

**Symptom.** One log node and one page copy were down, as after the loss of one machine of three. The other two log nodes restarted with their restart records,
one of them on a current copy of its directory. Both stayed `loading` until the page node returned. That is within the failure budget,
and `docs/internals/log-service.md` says that this wait takes two copied disks.

**Cause.** `check_history` compares the number of copies with `(nodes.len() - 1) / 2`. `nodes` has only those that answered, so with two the bound is 0.

**Fix.** The bound counts the configured nodes. It has no cost.
