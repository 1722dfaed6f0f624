# Two read errors in a row on two manifests stop the log

**Open.** The recovery tester found this remainder of [the fix](transient-manifest-error-stops-log.md) `14ffa53`. Two starting log nodes each get `EIO` twice, while writes work.
Both log `exceeds the failure budget` and stay `loading` until they are restarted. No data is lost. At `c5f2325` they exit, and a supervisor has the log back at once.

**Cause.** `read_manifest` reads again after only one synced write, and a node that waits in recovery never reads the file a third time.

**Test.** `tests/bugs/open/two_manifest_errors_stop_log.py`.
