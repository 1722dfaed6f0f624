# A diverged compute still serves its snapshots

**Found by** the tester of libraries. It breaks "once a restore has dropped a record that the compute has seen, every call fails with `Diverged`".

**How it showed.** A restore dropped an embedded primary's deposit. `snapshot` gave `Diverged`. An earlier snapshot then still read the
deposit, and `confirm_token` accepted its token.

**Cause.** A snapshot's hits check only the horizon, which a divergence does not raise. `confirm_token` and `check_token` do not check
that the compute runs, and its gaps lack the restore.

**Fix.** Every read of a snapshot, and `check_token`, check the divergence latch. That adds an atomic load to a hit, which was not timed.

**Tests.** `earlier_snapshot_reads_nothing_after_a_divergence` and the four `stops_after_a_diverged_*` tests fail without the fix.
`tests/bugs/manual/diverged_compute_serves_snapshot.py` is deterministic, but builds a Rust program.
