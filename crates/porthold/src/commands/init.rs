//! `porthold init`.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use porthold_cluster::write_cluster_file;
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, Role, split_address};
use porthold_core::{DatabaseId, Error};

use super::output::{create_table, print_line};
use crate::arguments::SpecArguments;

const CREDENTIALS_DIRECTORY: &str = "credentials";

#[derive(Args)]
pub struct InitArguments {
    /// The cluster file to write
    #[arg(long, value_name = "FILE", default_value = CLUSTER_FILE_NAME)]
    cluster: PathBuf,
    /// The advertised hosts. The nodes of each role are assigned to them in turn
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    /// The primary's host, instead of --hosts
    #[arg(long, value_name = "HOST")]
    primary_host: Option<String>,
    /// The replicas' hosts, instead of --hosts. --replicas then defaults to their number
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    replica_hosts: Vec<String>,
    /// The three log nodes' hosts, instead of --hosts
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    log_hosts: Vec<String>,
    /// The page nodes' hosts, instead of --hosts. Consecutive nodes are copies of one shard
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    page_hosts: Vec<String>,
    /// The first port on each host. Each node takes two: its own, then its admin port
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    base_port: u16,
    /// The IP address that every node binds, such as 0.0.0.0 [default: its advertised host]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Require tokens and TLS on loopback too. Any other host always requires tokens
    #[arg(long)]
    secure: bool,
    /// Send tokens and pages unencrypted, on a network that you trust
    #[arg(long)]
    no_tls: bool,
    #[command(flatten)]
    spec: SpecArguments,
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let config = build_config(&arguments)?;
    write_cluster_file(&config, &arguments.cluster)?;
    let mut table = create_table(&["NAME", "ADDRESS", "ADMIN"]);
    table
        .add_rows(config.nodes.iter().map(|node| [&node.name, &node.address, &node.admin_address]));
    let file = arguments.cluster.display();
    print_line(format_args!(
        "Wrote {file} for database {}\n\n{}\n",
        config.database,
        table.trim_fmt()
    ));
    if config.credentials.is_some() {
        print_line(format_args!("Create its credentials:  porthold credentials --cluster {file}"));
    }
    print_line(format_args!(
        "Start each node once as: porthold node --cluster {file} NAME --create"
    ));
    print_line(format_args!("And from then on as:     porthold node --cluster {file} NAME"));
    Ok(())
}

fn build_config(arguments: &InitArguments) -> Result<ClusterConfig> {
    let mut spec = arguments.spec.build_spec()?;
    if arguments.spec.replicas.is_none() && !arguments.replica_hosts.is_empty() {
        spec.replica_count = arguments.replica_hosts.len() as u32;
    }
    let mut next_ports = HashMap::new();
    let mut config = spec.build_config(DatabaseId(rand::random()), |role, index| {
        let host = select_host(arguments, role, index as usize);
        let next_port = next_ports.entry(host).or_insert(u32::from(arguments.base_port));
        let ports = [*next_port, *next_port + 1];
        *next_port += 2;
        if ports[1] > u16::MAX.into() {
            return Err(Error::Invalid(format!(
                "--base-port {} leaves too few ports",
                arguments.base_port
            )));
        }
        Ok(ports.map(|port| match host.parse() {
            Ok(ip) => SocketAddr::new(ip, port as u16).to_string(),
            Err(_) => format!("{host}:{port}"),
        }))
    })?;
    if let Some(ip) = arguments.listen {
        let replace_host = |address: &str| {
            split_address(address).map(|(_, port)| SocketAddr::new(ip, port).to_string())
        };
        for node in &mut config.nodes {
            node.process.listen_address = replace_host(&node.address);
            node.process.admin_listen_address = replace_host(&node.admin_address);
        }
    }
    let is_local =
        config.nodes.iter().flat_map(|node| node.get_listen_addresses()).all(is_loopback);
    if arguments.secure || !is_local {
        config.credentials = Some(CREDENTIALS_DIRECTORY.into());
        config.tls = Some(!arguments.no_tls);
    }
    Ok(config)
}

fn select_host(arguments: &InitArguments, role: Role, index: usize) -> &str {
    let role_hosts = match role {
        Role::Primary => arguments.primary_host.as_slice(),
        Role::Replica => &arguments.replica_hosts,
        Role::Log => &arguments.log_hosts,
        Role::Page => &arguments.page_hosts,
    };
    if role_hosts.is_empty() {
        // The first replica, which may be a candidate, is not on the primary's host.
        arguments.hosts[(index + usize::from(role == Role::Replica)) % arguments.hosts.len()].trim()
    } else {
        role_hosts[index % role_hosts.len()].trim()
    }
}

fn is_loopback(address: &str) -> bool {
    split_address(address).is_some_and(|(host, _)| {
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}
