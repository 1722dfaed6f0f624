//! Management of Porthold clusters: local processes, faults and administration.
//!
//! A [`Cluster`] is a handle to a cluster file. A local cluster also has a directory and, while it
//! runs, a supervisor process that is the parent of every node.

mod backup;
mod cluster;
mod cluster_version;
mod commit_writer;
mod data_directory;
mod error;
mod failure_budget;
mod fault;
mod files;
mod filler;
mod lag;
mod layout;
mod lifecycle;
mod parameters;
mod ports;
mod retry;
mod sqlite_guard;
mod status;
mod supervisor;
mod supervisor_client;

pub use backup::{ExportSummary, ImportFile, Manifest, TransferProgress};
pub use cluster::{Cluster, write_cluster_file};
pub use cluster_version::{VersionRecord, wait_for_cluster_version};
pub use data_directory::{DataDirectory, RebuildMarker, StoppedDirectory};
pub use error::{Error, Result};
pub use fault::{Fault, FaultAction};
pub use files::{create_directory, write_file};
pub use filler::{Filler, FillerCommit, FillerProgress};
pub use lifecycle::{RunningCluster, StartOptions};
pub use status::{NodeReport, ProcessState};
pub use supervisor::run_supervisor;
