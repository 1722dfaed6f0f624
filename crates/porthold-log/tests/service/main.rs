//! Tests of three log nodes through `LogClient`.

mod catch_up;
mod cluster;
mod commit_ids;
mod dated_ids;
mod failover;
mod history;
mod id_backups;
mod incarnations;
mod index_files;
mod log_end;
mod lost_records;
mod many_epochs;
mod page_index;
mod page_sets;
mod presence;
mod priorities;
mod random_faults;
mod recovery;
mod refusals;
mod rejoin;
mod restores;
mod result_cache;
mod shard_streams;
mod slow_links;
mod truncation;
mod writing;
