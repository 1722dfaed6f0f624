# The tester of incarnations

The subject was `a8ddc913`. Found and fixed: [a second restore that skips `new-incarnation`, and copies that 0.4.0 marked](../design/incarnations.md#two-holes-that-an-independent-test-found).
Of two outages, `copy_page_disk_fails_original` [is fixed](../design/incarnations.md#page-and-compute-directories), and `old_copy_disk_stops_original` stays open. The changed tests have [their own review](../design/changed-tests.md).

## What held, on real processes

**Restores with mistakes.** Each node had its own cluster file, and three RESP clients committed and read throughout. A round restored one of several earlier
copies, with one mistake: a step skipped, repeated, killed or run first, `new-incarnation` on every machine, a stale file on three nodes, a disk left unmarked, or a
log node left down. Computes and page nodes were left running or paused, page directories were too new, restart records were lost, and log nodes were killed
during the start. Half of the rounds then gave one log node a disk of another time or incarnation, of which half were damaged.
Every kept commit was readable at its LSN, and its resend returned that LSN. Every lost token got `TOOOLD`, and no LSN had two values.

| Build | Rounds | Commits | Result |
|---|---|---|---|
| `a8ddc913`, never skipping `new-incarnation`; one run had 8 replicas and relays | 128 | 15,718 | No violation |
| With the fix, also skipping it, with and without `--above`; one run had TLS | 149 | 16,676 | No violation |

**A copy beside its original.** Every port of both clusters was behind a proxy. Every 1 to 4 s, a third of the proxies pointed to the other cluster, and nodes restarted,
cold or warm. RESP clients and the Rust client made 9,977 commits in 75 rounds, and one SQLite process with both databases open made 5,734 in 83.
None was lost or in the other database, and `LATEST` was never stale.

The same ran on a copy that the real 0.4.0 had marked, with the proxies of one log node and one page node misdirected at a time. With the fix,
26,125 commits in 255 rounds had no violation.

**Single cases.**

- A page directory of an independent or an earlier incarnation fails only its node, even if both restores had the same `--above`.
- A cluster file with CRLF, a byte order mark, a quoted key or no final newline is changed correctly. It gets LF endings.
- `up`, `add-replica`, `remove-replica` and `promote` keep the incarnation, also while a restore is pending.
- A backup of a restored cluster imports with its ids, and a later token gets `TOOOLD`.
- A copy that 0.4.0 marked takes its own incarnation and keeps its data. Its original keeps its data when its file gets the key.
- `tests/independent/run` passed.

## Leads

- A restore that is abandoned after it has served leaves the log `loading` until the computes start with `--cold`. That ended when their directories got an incarnation.
- The log can end a gap above `restore_lsns.max`, if a restart record or a saved cache has seen an import: 201 × 10^12 against 70 × 10^12. The file then does not
  bound that history, so the next restore needs `--above`. Only warm caches made it ascend in the run.
- The refusal of a compute with a later incarnation is rightly not final. It may reach one node only, or nodes that still have a stale file.
- Read only: a peer with a later incarnation does not stop a node whose third peer runs with its own. That takes a log node left running through a restore,
  which is indistinguishable from an original beside its copy.
- Read only: `is_writer_address_unconfirmed` only withholds an address from clients.
- Read only: a copy's log node that starts with the original's file, and can bind its address, sets its disk aside and joins the original under a name that is in use.
  The disk is renamed, not deleted. If `data` itself is a mount point, that rename fails.
- Not run: wrong clocks, and a program that embeds a compute without SQLite.
