//! The VFS and the writer queue, on in-memory services.

mod commit_timing;
mod differential;
mod files;
mod fixture;
mod interrupts;
mod prefetch;
mod queue;
mod refusals;
mod script_state;
mod scripts;
mod statement_end;
mod statement_trace;
mod transactions;
