# Checking every answer

## The problem

Every answer of a benchmark must be checked against a model built only from what clients sent and
were told. The longest run is 30 minutes at 30,000 commits/s: 54 million commits and 216 million page
changes. The check must not take cores from the run, and must fit a 24 GiB machine.

## Options

Only the last one was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Check online, in the load threads | A replica can show a commit before its own client is told the LSN, and after a lost reply seconds before. Answers would have to wait in memory for an unbounded time, and the work would run beside the measurement |
| Afterwards, sweep the commits in LSN order with a hash map of page states | The queries must be sorted by LSN first, which is an external sort of gigabytes, and the sweep is serial unless it is partitioned by page |
| Afterwards, one sorted array of changes with random access | Chosen. Query records are streamed from disk in any order, on all cores |

## What makes the array enough

A commit adds exactly 1 to a counter on each page. So the counter at any LSN is a position in the
page's list of changes, and no prefix sums are stored. Entries are overwritten with bytes that are a
function of the commit's id, so they come from the page's last few changes. A change is then one
integer, `page * commit_count + rank`.

Varying amounts would look more like payments, but cost 8 more bytes a change and detect nothing more.

A page has two entries, not one. Log records hold the resulting bytes, so with a single 64-byte region
the newest record alone produces the right page, and a fold or a roll-forward that drops older records
would pass. The price is a 120-byte slice instead of 64 bytes.

One digest for a whole query would shrink the history by about half, but a violation would not name
its page. Each slice keeps its `page_lsn`, a CRC-32C and the counter's low byte, which tells a lost
commit from a repeated one.

## Measured

A synthetic history from the `payments` generator, in a release build, with 4 checker threads on a
shared 32-core AMD EPYC virtual machine. One run, from a temporary test that is not in the repository.

| Step | Result |
|---|---|
| History of 53,999,197 commits | 2.88 GB on disk, 53 bytes each |
| Selecting the read-back's 460,774 pages | 3.9 s |
| Building the model | 10.7 s |
| Checking the commits | 5.4 s |
| Checking 2 million queries of 8 slices | 5.3 s; 126 bytes each on disk |
| Peak resident size | 2.9 GiB |

## Open outcomes

An error rejects only its own attempt. After `UNKNOWN` or a lost connection, a later `TIMEOUT` settles
nothing, because the first attempt may still be in flight. So the id is resent until it gets an LSN.
If it never does, answers on its pages are reported as unchecked and the run is not valid. They are
never assumed correct.

The read-back does not read all changed pages, which would be about 20 million fetches. One page of
each commit is enough, since its counter includes that commit. For payments that is mostly the ledger
page, which 146 commits share.

## What is not covered

- The bytes of a page that no query reads before the read-back, unless the read-back selects it.
- With several load machines, real-time order between machines. Their clocks agree only to half a round
  trip, which is enough for snapshot age but not for a check that must never raise a false alarm.

Long runs are now checked while they are in progress: see [streaming-checker.md](streaming-checker.md).
