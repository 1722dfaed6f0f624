//! The commands that are one call of the cluster library.

use std::path::PathBuf;

use anyhow::Result;
use porthold_cluster::{Cluster, run_supervisor};

use super::output::print_line;
use crate::arguments::{Directory, Target};
use crate::process::configure_server;

pub async fn run_down(Directory { dir }: Directory) -> Result<()> {
    Cluster::open_local(&dir)?.stop().await?;
    print_line(format_args!("Stopped. The data is in {}", dir.display()));
    Ok(())
}

pub async fn run_promote(target: Target, name: String) -> Result<()> {
    target.open_cluster()?.promote(&name).await?;
    print_line(format_args!("{name} is the primary"));
    Ok(())
}

pub async fn run_finalize(target: Target, is_forced: bool) -> Result<()> {
    let version = target.open_cluster()?.finalize_upgrade(is_forced).await?;
    print_line(format_args!("Every node uses protocol version {version}"));
    Ok(())
}

pub async fn run_skip_page_nodes(target: Target) -> Result<()> {
    target.open_cluster()?.skip_page_nodes().await?;
    print_line(format_args!("The running log nodes no longer wait for a copy of every shard"));
    Ok(())
}

pub async fn run_add_replica(Directory { dir }: Directory, is_candidate: bool) -> Result<()> {
    let replica = Cluster::open_local(dir)?.add_replica(is_candidate).await?;
    print_line(format_args!("{} is serving on {}", replica.name, replica.address));
    Ok(())
}

pub async fn run_remove_replica(Directory { dir }: Directory, name: String) -> Result<()> {
    Cluster::open_local(dir)?.remove_replica(&name).await?;
    print_line(format_args!("Removed {name}"));
    Ok(())
}

pub async fn run_supervise(directory: PathBuf, is_temporary: bool) -> Result<()> {
    configure_server();
    Ok(run_supervisor(&directory, std::env::current_exe()?, is_temporary).await?)
}
