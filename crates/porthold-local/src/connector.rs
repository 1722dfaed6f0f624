//! Finds the node's socket.
//!
//! An abstract socket has no permissions, so any process can hold the node's default name. The node then
//! listens at a fallback, which `/proc/net/unix` lists. A listener counts only if the kernel reports a user
//! who could already replace this process's cluster file or credentials, or pose as the node to any TCP client.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use porthold_config::ClusterConfig;
use porthold_protocol::resp::attach::AttachAddress;
use rustix::process::{Uid, geteuid};

use crate::socket::Socket;
use crate::tcp_table::find_listening_user;

pub(crate) struct Connector {
    pub default_address: AttachAddress,
    /// The users whose processes may be the node at an abstract address.
    trusted_user_ids: Vec<u32>,
    /// The node's TCP address, unless the cluster uses TLS. Every client trusts the user who listens there.
    plaintext_address: Option<String>,
    /// Whether the last handshake succeeded at the default address. That saves the next one the search.
    is_default_proved: AtomicBool,
}

impl Connector {
    pub fn new(cluster: &ClusterConfig, cluster_file: &Path, node_name: &str) -> Self {
        let mut trusted_user_ids = vec![Uid::ROOT.as_raw(), geteuid().as_raw()];
        for path in
            cluster.locate_credentials(cluster_file).into_iter().chain([cluster_file.into()])
        {
            trusted_user_ids.extend(path.metadata().map(|metadata| metadata.uid()));
        }
        let node = cluster.find_node(node_name).filter(|_| !cluster.uses_tls());
        Self {
            plaintext_address: node.map(|node| node.address.clone()),
            default_address: AttachAddress::new(cluster, node_name),
            trusted_user_ids,
            is_default_proved: AtomicBool::new(false),
        }
    }

    /// Connects without blocking, and returns the socket with its address.
    pub fn connect(&self) -> io::Result<(Socket, AttachAddress)> {
        let default_address = &self.default_address;
        if default_address.get_path().is_some() {
            return Ok((Socket::connect(default_address)?, default_address.clone()));
        }
        if self.is_default_proved.load(Ordering::Relaxed)
            && let Ok(connection) = self.connect_to_trusted_user(default_address)
        {
            return Ok(connection);
        }
        // A sandbox may hide the table.
        let socket_table = std::fs::read("/proc/thread-self/net/unix").unwrap_or_default();
        for address in default_address.list_fallbacks(&String::from_utf8_lossy(&socket_table)) {
            if let Ok(connection) = self.connect_to_trusted_user(&address) {
                return Ok(connection);
            }
        }
        self.connect_to_trusted_user(default_address)
    }

    /// Records the end of a handshake at `address`.
    pub fn record_handshake(&self, address: &AttachAddress, has_succeeded: bool) {
        let is_default_proved = has_succeeded && *address == self.default_address;
        self.is_default_proved.store(is_default_proved, Ordering::Relaxed);
    }

    fn connect_to_trusted_user(
        &self,
        address: &AttachAddress,
    ) -> io::Result<(Socket, AttachAddress)> {
        let socket = Socket::connect(address)?;
        let user_id = socket.read_peer_user_id()?;
        if !self.trusted_user_ids.contains(&user_id)
            && self.plaintext_address.as_deref().and_then(find_listening_user) != Some(user_id)
        {
            return Err(io::Error::other(format!(
                "the listener has uid={user_id}, which owns neither the cluster file nor the \
                 credentials directory; if that is the node's user, give it either, or set \
                 unix_socket_directory"
            )));
        }
        Ok((socket, address.clone()))
    }
}
