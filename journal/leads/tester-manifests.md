# The tester of manifests

## What held

On `50c9585`, and in three of the random runs with `8633a09` too:

- Ten random runs had 581 steps, and checked 402,434 resends against their first LSNs, and the balances. Four started on the directories of a real earlier release.
  A step damaged or emptied one log or page disk, often with kills during the rebuild and an election, or copied the disks, restored them or imported a backup.
  Some restores had one disk of an abandoned history, or one that was damaged after its mark. The ids of lost commits ran again, once.
- Five more runs ended at a node with a disk of an abandoned history, which stayed `loading` while the other two served. Later runs deleted such a disk.
- 18 upgrades from `23d1ca3`, `faf9f36` and `c5f2325` had one log disk damaged before the first start, some with a lagging log node or page copy. All 16,193 resends matched.
- In 24 cases, a damaged disk of a marked copy or an abandoned restore brought no id into the log, and failed no node. [It can delay a full start](../bugs/restores/damaged-restore-disk-stops-start.md).

## Leads

- Seen once: a damaged disk from before a restore logs "more than one disk is old" if its checkpoint is past the restored log's last common entry. Only that disk is old, and the message does not advise its deletion.
- Without a run: a disk that is low on space while a damaged manifest from before version 5 makes it copy the id files, and over 4 million ids with a cut of an intact disk's files.
- Without a run: `wait_for_lsn` reports a divergence that occurs during its wait only at the deadline.
