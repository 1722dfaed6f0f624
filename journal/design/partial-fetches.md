# Fetching only a commit's bytes

## The problem

A payment reads 8 bytes on each of four pages and misses about 1.5 of them, so the primary received 14 kB for each commit: 420 MB/s at
30,000 a second, the whole capacity of a machine on a virtual network. Most of those pages are never read again.

## The design

A commit's miss may fetch a **fragment**: the range that it reads, with the page's `page_lsn` and the interval in which it is exact. It uses
the plan, the validation and the roll-forward of a whole page. To apply records, it is placed in a zeroed page and cut out again, which is
right only if each byte's new value depends on nothing but the record and that byte. A `Redo` states that with `is_bytewise`. Changes made
during the fetch reach the commit through the overlay, as for any read. A fragment is not a flight, so nothing can join or cache it.

Per-page log reads under lag still return whole patches. Clipping them to the range was left out: a payment's patch is under 100 bytes.

## Which misses

| Rule | Verdict |
|---|---|
| Always a fragment | Rejected: a hot page would cost a fetch for every commit |
| Whole on the second miss | Not built. It has no bound on the bytes, and makes a small, quiet database pay two fetches for each page |
| A budget of 500 whole pages a second, of which first misses get only the upper half, and whole regardless on the fourth recent miss | **Chosen.** Below the budget nothing changes. Above it the extra cost is 4 MB/s and the hot pages |

Misses are counted in a table of 2^19 tagged two-byte slots, allocated by the first one. Only the chosen rule was measured.

## Results

40 replicas on separate machines, 30,000 commits/s on 40 connections, from the kernel's counters:

| | Whole pages (earlier measurement) | Fragments |
|---|---|---|
| Into the primary, for each commit | 14 kB | 0.99 kB: 0.70 of requests, 0.29 of fetches |
| Misses for each commit | 1.5 | 1.56, of which 98% are fragments |

## Checks

The simulation draws a budget of 0, 2 or 500. Each break below applied to fragments only, and was run on seeds 0 to 599. A run stops at
ten failures.

| Break | Failed seeds |
|---|---|
| None | 0 of 600 |
| No later record is applied | 10 of the first 52 |
| The fragment is placed at offset 0 | 10 of the first 136 |
| The log's records are skipped, and the tail's applied | 10 of the first 135 |
| A discard is ignored | 8 of 600 |
| `page_lsn` is not advanced | 5 of 600 |

One mistake was found by the simulation's coverage check, not by a wrong answer: no fragment was ever chosen, because the wrapper that
catches a `Redo`'s panics did not forward `is_bytewise`. Its `impl` now denies `missing_trait_methods`.
