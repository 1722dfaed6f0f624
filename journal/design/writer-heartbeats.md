# The writer's heartbeats

## Problem

The log reports a writer as inactive after 1 s of silence. Its heartbeats shared a thread with the sequencer and a connection with the appends, so
[a large commit](../bugs/compute/large-locked-commit-deposes-primary.md) or [a slow link](../bugs/compute/slow-fragment-deposes-primary.md) deposed a running primary.

## Options

| Option | Verdict |
|---|---|
| Move the whole writer to another thread | Not built. Each append would cross threads twice |
| A watchdog that connects when the writer is late | Not built. It needs five round trips when the machine or the link is at its worst |
| A second call with the same claim, on its own thread | **Chosen.** The log already accepts several streams of one writer. `has_no_appends` limits its acknowledgements to ten a second |

A wrong guess: that the second connection would also cure the slow link. It failed as before, after 2 s. The shaper's queue held 2.3 s of data, and heartbeats waited
behind it. So the leader counts the bytes that arrive on the socket as activity. A shaper also releases a 64 KiB packet of segmentation offload whole, so the
writer ends a packet every 16 KiB with `MSG_EOR`. I built those two together, and did not test either alone.

The second call covers only a busy thread. It pauses while the writer runs and its own call is late, or it would [hide a broken path](../bugs/compute/mtu-black-hole-prevents-failover.md).

## Costs and limits

- A primary whose first worker hangs, while its process runs, is replaced after 10 s instead of 1 s. A paused or dead process is replaced as before.
- One thread, one connection and twenty small messages a second. A large append takes one system call for each 16 KiB.
- A leader of 0.5.0 acknowledges every append on both calls, and counts only whole fragments.
- By arithmetic, a shaper that passes under about 14 kB/s still deposes the primary. A follower forwards only whole fragments, so through one the limit stays 65 kB/s
  if the link's queue also delays the heartbeats.
