//! The VFS and the writer queue, on in-memory services.

mod commit_timing;
mod concurrent_differential;
mod differential;
mod failed_read_sweep;
mod failed_transactions;
mod files;
mod fixture;
mod group_commit;
mod interrupts;
mod metrics;
mod prefetch;
mod queue;
mod refusals;
mod script_state;
mod scripts;
mod statement_end;
mod statement_trace;
mod transactions;
