# An untagged backlog is not shed

A tester found it: after a pause of 3 s at 95% load, one connection's pipelined commits stayed over 2 s late. It is still open, and no fix was built.

**Cause.** In an untagged pipeline of over 1,024 commits, each waits for the earlier ones, and its timeout starts afterwards.

**Why it stays.** A bulk load sends the same bytes at the same pace as that backlog, and `docs/protocol.md` promises that the depth of a connection's own
pipeline refuses nothing. The node cannot shed one without the other. Telling them apart takes a signal from the client, and `TAG` is that signal:
with it, the same load is timely again.

**Tests.** `tests/bugs/open/untagged_backlog_commits_late.py` shows the mechanism, and `tests/bugs/manual/untagged_backlog_persists.py` the whole case.
