//! Tests of three log nodes through `LogClient`.

mod cluster;
mod failover;
mod history;
mod page_index;
mod random_faults;
mod recovery;
mod truncation;
mod writing;
