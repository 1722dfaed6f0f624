# SQLite cases that the library cannot fix

A review of the manual's caveats listed these. Each has a script in `tests/bugs/open`.

| Script | Cause | What was considered |
|---|---|---|
| `interrupt_after_script_commit` | SQLite checks for an interrupt after the function has returned, and calls nothing of the library in between | The commit cannot wait for the statement's end, because its token is the function's result. The flag is set after the library's last instruction, so it cannot be cleared |
| `transaction_reads_lost_header` | SQLite keeps page 1, and with `mmap_size=0` its cache, for the whole transaction | An interrupt is cleared when the next statement starts. Another thread may not touch a connection without a mutex. A trace callback would replace the application's. The values are those of the transaction's own snapshot, and it cannot commit |
| `serialize_in_transaction_zeroes_pages` | Before 3.55, the call discards read errors. In a transaction its only earlier call to the VFS is the compilation of `PRAGMA page_count`, which has no statement text yet | Loading the file there would load it for every use of that pragma. Expiring the statement, to see it again with its text, is undone as the compilation ends. Retrying for ever cannot read a snapshot that is past retention |
| `proxy_reset_frees_primary_role` | The log receives the same bytes as after a crash: a closed connection, and then nothing | Requiring a close message would make every crash need `takeover=1`. No commit is lost and no read is stale, since the replaced primary is fenced and its lease ends |
| `attach_without_vfs_writes_local_file` | An attached file uses its connection's VFS, so the library is never called | It would have to replace the host's default VFS or the connection's only authorizer |
