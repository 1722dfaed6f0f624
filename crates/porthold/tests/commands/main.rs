//! End-to-end tests of the `porthold` command, on real processes.

mod backup;
mod bench;
mod bench_shares;
mod client_library;
mod clock_steps;
mod data_protection;
mod deployment;
mod descriptors;
mod embedding;
mod faults;
mod fixture;
mod late_attempts;
mod lifecycle;
mod log_disk;
mod log_rejoin;
mod many_epochs;
mod mark_restored;
mod prewarm;
mod readiness;
mod relays;
mod restored_history;
mod status;
mod unavailable_pages;
mod units;
mod upgrade;
mod versions;
