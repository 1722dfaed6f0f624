# Finding a page's last discard in the log's index

A run kept its discards sorted by first page, with a prefix maximum of their ends. One wide range at a low page, or many
overlapping ranges, made a lookup examine every discard of the run. Each per-page read and each folded page does a lookup.
With 65,536 discards, both tests of `index/discards_tests.rs` counted 65,536 probes for one lookup.

| Option | Lookup | Memory | Result |
|---|---|---|---|
| An interval tree from a library | Lists every range that holds the page | Linear | Not built. 65,536 commits that discard one page still cost 65,536 steps, since the query also has an LSN |
| The page nodes' aligned ranges | At most 64 probes | Up to 126 hash entries for one discard | Not built. A page node flushes by its number of entries, but a run is a fixed length of log, so 16 bytes of log could take several KiB on every log node |
| Discards in log order, under a 16-way tree of unions | At most two paths | At most 16 bytes for a discard on each level | **Chosen** |

The tests now bound a lookup among 65,536 discards by 129 probes, and the memory by 100 bytes a discard, where it was 32.
A page that the run does not discard takes one binary search. Runs are rebuilt from the log, so no stored format changed.
Time was not measured.

The comparison with a scan also showed that the old lookup missed the page `u64::MAX`, because its exclusive end saturated.
