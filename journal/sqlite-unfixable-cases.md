# SQLite cases that the library cannot fix

A review of the manual's caveats listed these. Each has a script in `tests/bugs/open`. Three others were fixed in [sqlite-statement-trace.md](sqlite-statement-trace.md).

| Script | Cause | What was considered |
|---|---|---|
| `proxy_reset_frees_primary_role` | The log receives the same bytes as after a crash: a closed connection, and then nothing | Requiring a close message would make every crash need `takeover=1`. No commit is lost and no read is stale, since the replaced primary is fenced and its lease ends |
| `attach_without_vfs_writes_local_file` | An attached file uses its connection's VFS, so the library is never called | It would have to replace the host's default VFS or the connection's only authorizer |
