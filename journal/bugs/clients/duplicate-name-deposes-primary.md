# A compute with the primary's name deposed it

- **Found by:** a tester of operations.
- **Symptom:** A second compute named `primary`, at another address, fenced the running one. Forwarded commits failed, and after it stopped there was no primary.
- **Cause:** The check for a restart of the last writer compared only names.
- **Fix:** A writer that is active at another address is not this compute. The newcomer logs a warning, serves as a replica, and takes over when that writer stops. So a container that starts before its predecessor stops still becomes the primary.
  A second tester showed that a pause of 2 s counted as a stop, so a silent writer now keeps its role for 30 s.
- **Open:** After such a pause, a replica's client can adopt the second address for the name, and then keeps forwarding there (`replica_forwards_to_duplicate_name`). No fix was tried.
- **Test:** `duplicate_name_deposes_primary`.
- **Cost:** A primary that moves to a new address waits until the log finds the old writer inactive.
