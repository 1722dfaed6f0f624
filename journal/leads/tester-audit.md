# Power loss and restores under live clients (5816b64, eac3b15 and db1cf38)

No run lost a commit or returned a wrong answer. One outage was found: a power loss between `mark-restored` and the first start emptied
the copied id files of all three log disks. With an import, a restore and that power loss, 5816b64 refuses service, and db1cf38, which has c0129da, serves.

## Held

RESP, the Rust client and SQLite used one database at once, and kept their sessions and ids across restores and imports. Each node had its own
network namespace and ext4 loop device. A power loss was `EXT4_IOC_SHUTDOWN`, a remount and the deletion of shared memory.

| Test | Count |
|---|---|
| Runs on the three commits | 20, 4 and 3 |
| Commit outcomes, resends, and uses of `Commit::resume` | 482,438, 269,637 and 43,841 |
| Reads, and slices compared with a serial model | 555,843 and 6.6 million. The bytes of 16,358 reads were not checked, since a restore may have erased an outcome before them |
| SQLite commits and read transactions | 36,940 and 188,591 |
| Faults | 2,536, with 425 power losses, 107 failed write-backs, 258 failed, frozen or full disks, and 196 damaged, old or wiped ones |
| Restores from disks that were copied under load or at a crash, repeated or undone, and imports | 56 and 15. One run had 4.4 million more commits |
| `history_load.py`: `import`, `mixed`, `restore`, and twice with these disk faults | 5 runs. No request failed from 3 s into an outage of one failed, frozen or full disk |

The checker replays each history from its parent's kept prefix. It checks bytes, `page_lsn`, conflicts, one outcome for each id, refused attempts, `LATEST`,
`max_staleness`, sessions across gaps, pins, early `TOOOLD` and `EXPIRED`, and SQLite's ledger and tokens. It detected 8 of 8 planted faults.

The checker was corrected twice: for the new `page_lsn` of an unconfirmed tail, and for attempts that were sent while the nodes were being stopped.
Two more runs are not counted, because they restored disks with commits whose outcome no client had learned. Their seeds passed once the clients settled those first.

## Leads

- With `data=writeback,discard`, ext4 can bring a removed file back as zeros after a power loss. A page node then logs `damaged run`, and recovers.
- The load average was mostly 50 to 100, so only `max_staleness` and the Rust client's deadlines, with 0.5 s of margin, were checked as time bounds.
- Not run: XFS and Btrfs, a device that reorders or tears writes, TLS, moved nodes, upgrades, a full `commit_id_budget`, and the embedding API outside SQLite.
- The records check none of the promises about memory, disk size, metrics, security or the limits of requests.
