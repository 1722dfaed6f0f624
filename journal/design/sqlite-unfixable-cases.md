# A reset by a proxy frees the SQLite primary's role

**Open:** `tests/bugs/open/proxy_reset_frees_primary_role.py`. A review of the manual's caveats listed it, with four cases that are now
fixed ([sqlite-statement-trace.md](sqlite-statement-trace.md), [attach-without-vfs-writes-local-file.md](../bugs/sqlite/attach-without-vfs-writes-local-file.md)).

**No fix keeps both promises.** `role=primary` must be refused while the last primary runs or is cut off, and must succeed 1 s after its crash.
Take two runs: in one the primary is killed, and in the other a proxy closes its connections and accepts no more. Every log node, and
the new process, receives the same bytes at the same times in both, so any rule gives both the same answer.

| Considered | Why not |
|---|---|
| Require a close message | Every crash would need `takeover=1`, which breaks programs that restart by the manual |
| Tell a reset from an orderly close | A killed process sends either, and so does a proxy |
| Connect back to the primary | A refusal can come from the proxy or a firewall too |
| A file lock | It shows a live primary only on the same machine |

No commit is lost and no read is stale, since the replaced primary is fenced and its lease ends.
