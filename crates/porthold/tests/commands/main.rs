//! End-to-end tests of the `porthold` command, on real processes.

mod backup;
mod deployment;
mod faults;
mod fixture;
mod lifecycle;
