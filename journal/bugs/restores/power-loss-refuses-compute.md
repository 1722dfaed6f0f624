# After a loss of power, a compute refused its directory

- **Found by:** a tester of recorded histories.
- **Symptom:** Within about 30 s of its first start, a loss of power left an empty `identity` file. With any other entry beside it, such as the SSD tier's file, every start failed.
- **Cause:** e1ae8db2 stopped syncing the contents of a compute's files, and a damaged identity is accepted only among known entries.
- **Fix:** The identity is synced when it is first written.
- **Test:** `power_loss_refuses_compute`, on ext4 in a loop device.
- **Cost:** One `fsync` at a compute's first start.
