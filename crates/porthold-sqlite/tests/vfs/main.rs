//! The VFS and the writer queue, on in-memory services.

mod differential;
mod files;
mod fixture;
mod queue;
mod refusals;
mod scripts;
mod transactions;
