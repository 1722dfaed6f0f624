# Two read errors in a row on two manifests stop the log

The recovery tester found this remainder of [the fix](transient-manifest-error-stops-log.md) `14ffa53`. Two starting log nodes each get `EIO` twice, while writes work.
Both log `exceeds the failure budget` and stay `loading` until they are restarted. No data is lost. At `c5f2325` they exit, and a supervisor has the log back at once.

**Cause.** `read_manifest` reads again after only one synced write, and a node that waits in recovery never reads the file a third time.

Segments and id files were read only once, and an error from opening or syncing a segment left the node `failed`.

**Fix.** A node whose disk counts as lost, and whose recovery has written nothing yet, loads the disk again after 250 ms, then up to 4 s apart, and adopts it if it is intact.
A load that fails with an I/O error is repeated. A log that ends at a read error now always counts as lost: with an unreadable or lagging `synced` file,
it passed for an intact log with a torn tail.

**Cost.** Disks that really are damaged are read again while the log waits. A bad sector in the unused end of the last segment counts against the failure budget once.

**Tests.** `serves_without_a_restart_once_the_files_of_two_disks_are_readable_again`, `a_read_error_is_no_torn_tail_although_the_marker_is_missing`
and `tests/bugs/manual/two_manifest_errors_stop_log.py`.
