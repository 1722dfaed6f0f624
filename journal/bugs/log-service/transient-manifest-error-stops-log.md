# One read error on two manifests stops the log

The storage fixes' tester found it in [the fix](../page-service/unreadable-file-prevents-start.md) `45e4e50`. Two log nodes each get one `EIO` from their manifest at a start, as from shared
storage that is briefly away. Both stay `loading` and log `exceeds the failure budget`, until an operator restarts them. No data is lost.
Before that commit they exited, and a supervisor had the log back in 1.5 s.

**Cause.** `read_manifest` counts the first `EIO` as a lost disk, and a node that waits in recovery never reads its files again.
By the code, a read error on a segment or a commit id file has the same effect, and had it before.

**Fix.** After `EIO`, the node writes and syncs a temporary file, and exits if that fails. The manifest counts as damaged only if a second read then fails too.
[A later fix](two-manifest-errors-stop-log.md) covers longer errors, segments and id files.

**Test.** `tests/bugs/fixed/transient_manifest_error_stops_log.py`.
