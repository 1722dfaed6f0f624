# Losses that leave every file valid

Past the failure budget the log must refuse service. It counted lost disks from their own files, and two
kinds of loss did not show there.

## Damage that looks like a torn tail

The manifest recorded the synced position every 2 s. After a kill, a bad frame past that position was taken
for an unfinished write and cut off, and the disk counted as intact.

**Within the budget this loses nothing.** An acknowledged entry is on two disks. The damaged node votes only
after it has copied the most up-to-date log of the other two, whatever it believes about its own disk. With a
second damaged or lost disk, and a third node that lags, the count was one too low and the log went on from
the shorter history. The new test shows that with the marker ignored.

| Option | Verdict |
|---|---|
| Count any non-zero bytes after the last valid frame as damage | One power loss can tear all three disks, and must not stop the log. Misses truncation too |
| Look for valid frames after the bad one | Misses the last batch and truncation. A torn batch can also persist out of order |
| A marker frame in the segment | Truncation removes it with the frames |
| Sync the position before each acknowledgement | Exact, but a second fdatasync in every commit's latency |
| Write it to its own file before each acknowledgement, without a sync | **Chosen.** One 44-byte `pwrite` for each group commit. Exact after a process crash |

After a power loss the marker may be stale, and the manifest's position is the bound as before. Without the
second sync that cannot be closed: a last batch that was synced and then damaged has the same bytes as one
that was torn. That case is now an old disk, below.

The marker is replaced durably when a node starts to write, because a repair moves the end backwards. A stale,
higher marker would otherwise turn a later power loss into a lost disk.

## Old disks

Recovery hears from both other nodes, so the first question was whether the loss is real. It is. Nodes A and B
hold a commit and C lags. B's disk is wiped and A's is rolled back. One lost disk is within the budget, every
log is valid, and C's is adopted. Two or three old disks do the same. Page nodes and computes that were ahead
then waited until the new history reached their LSN, and appended it to the old one.

No rule on the three disks can detect that, so the evidence has to come from whoever saw the commit.

| Design | What it leaves open |
|---|---|
| Clients send their highest committed LSN, and a leader that ends below it stops | A race: the new history can outgrow the LSN before the client reconnects |
| Also wait for those reports before a restarted majority recovers | Observers that are down or cut off for longer than the wait |
| Also identify the history by Raft term or writer epoch | Nothing gained: a rolled-back cluster reuses the same numbers |
| Also identify it by the length and checksum of the client's last record | The late observer stops the log, but only after the new history has begun |
| Wait without bound for every observer | Nothing, but one dead replica would keep the log down after every full restart |

The first, second and fourth are built. Details that mattered:

- **The wait applies only if a majority is recovering.** Two nodes that never restarted have current disks. So a
  rolling upgrade waits for nobody, and a full restart waits only while a page node or compute is down.
- **A leader compares only after a ReadIndex round that began after the observation.** A deposed leader is
  legitimately behind its clients.
- **Clients' observations are not saved by the log,** and need the read-write token. One wrong number would
  otherwise stop a cluster for good.
- **A lagging node learns the committed LSN from heartbeats,** which reach it even when entries do not.
- **Page nodes and computes save their last record in a file of its own,** so no format changed. At first
  computes saved nothing, but a warm restart would then have joined a cache of the old history to the new one.

## Deliberate breaks

Each was made alone, and the tests of `lost_records` were run.

| Break | Tests that failed |
|---|---|
| Ignore the synced marker | 1 |
| Recovery ignores the observed LSN | 2 |
| Recovery does not wait for reports | 1 |
| The leader ignores the observed LSN | 1 |
| The last record is not compared | 2 |
| The manifest does not keep the observed LSN | 1 |
