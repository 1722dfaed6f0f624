//! Loopback ports for local clusters.
//!
//! A reservation is a socket that is bound with `SO_REUSEADDR` and does not listen. The node can
//! bind its port beside it, connections are refused while the node is down, and another cluster's
//! probe, which binds without `SO_REUSEADDR`, fails.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use porthold_config::NodeConfig;
use tokio::net::TcpSocket;

use crate::{Error, Result};

/// Below Linux's default ephemeral range, so that no outgoing connection takes a stopped node's
/// port.
const PORTS: Range<u16> = 10_000..32_768;
const MAX_ATTEMPTS: usize = 1000;

/// Reserved ports, which are released on drop.
#[derive(Debug, Default)]
pub(crate) struct Reservations(Vec<TcpSocket>);

impl Reservations {
    /// Reserves two free ports, other than those of `existing`, and returns their addresses.
    pub(crate) fn allocate_addresses(
        &mut self,
        existing: &[NodeConfig],
    ) -> porthold_core::Result<[String; 2]> {
        Ok([self.allocate_address(existing)?, self.allocate_address(existing)?])
    }

    fn allocate_address(&mut self, existing: &[NodeConfig]) -> porthold_core::Result<String> {
        let mut last_error = io::ErrorKind::AddrInUse.into();
        for _ in 0..MAX_ATTEMPTS {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORTS)));
            let text = address.to_string();
            if existing.iter().any(|node| node.address == text || node.admin_address == text) {
                continue;
            }
            match self.reserve_address(address, false) {
                Ok(()) => return Ok(text),
                Err(error) => last_error = error,
            }
        }
        Err(porthold_core::Error::Unavailable(format!("no free port in {PORTS:?}: {last_error}")))
    }

    /// Reserves the ports of `node`. Fails if another process listens on one.
    pub(crate) fn reserve_node(node: &NodeConfig) -> Result<Self> {
        let mut reservations = Self::default();
        for address in node.get_listen_addresses().into_iter().filter_map(|text| text.parse().ok())
        {
            reservations.reserve_address(address, true).map_err(|error| {
                Error::Invalid(format!("{} cannot listen on {address}: {error}", node.name))
            })?;
        }
        Ok(reservations)
    }

    fn reserve_address(&mut self, address: SocketAddr, may_share: bool) -> io::Result<()> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(may_share)?;
        socket.bind(address)?;
        socket.set_reuseaddr(true)?;
        self.0.push(socket);
        Ok(())
    }
}
