//! Attaches processes on this machine to the cache.
//!
//! After the handshake of [`porthold_protocol::resp::attach`], a reader's socket is an ordinary
//! connection of the client port, with the access of the token that it proved. So its requests share
//! the port's parser, admission and limits, and the node keeps no other state for it.
//! See `journal/design/attached-readers.md`.

mod forwarding;
mod handshake;

use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use porthold_config::ClusterConfig;
use porthold_core::{Error, LogService, Result};
use porthold_net::{ConnectionTable, Listener};
use porthold_protocol::resp::attach::AttachAddress;
use tokio::net::UnixListener;

pub(crate) use self::forwarding::{ForwardedCommand, PrimaryClient};
use self::handshake::{Attachment, attach_reader};
use crate::acceptor::{assign_connection, bind_unix_socket};
use crate::port::PortState;
use crate::write_lock::LockService;

/// The socket at which readers attach.
pub(crate) struct ReaderSocket {
    listener: UnixListener,
    address: AttachAddress,
}

impl ReaderSocket {
    /// Binds the address of the compute `node_name`. Returns `None` if the system allows no abstract socket.
    pub(crate) async fn bind(cluster: &ClusterConfig, node_name: &str) -> Result<Option<Self>> {
        let mut address = AttachAddress::new(cluster, node_name);
        if let Some(path) = address.get_path() {
            let describe = |error| Error::Invalid(format!("cannot listen on {address}: {error}"));
            let listener = bind_unix_socket(&path).await.map_err(describe)?;
            return Ok(Some(Self { listener, address }));
        }
        let mut result = bind_abstract_socket(&address);
        // Any user can hold the default name, and so does this node of an unmarked copy.
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse) {
            let fallback = address.create_fallback();
            tracing::warn!(%address, %fallback, "another process holds the address for readers");
            address = fallback;
            result = bind_abstract_socket(&address);
        }
        if let Err(error) = &result {
            tracing::warn!(%address, %error, "no process can attach; set unix_socket_directory");
        }
        Ok(result.ok().map(|listener| Self { listener, address }))
    }
}

fn bind_abstract_socket(address: &AttachAddress) -> io::Result<UnixListener> {
    let listener = std::os::unix::net::UnixListener::bind_addr(&address.to_socket_address()?)?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

/// Runs the handshakes of `socket`, which `connections` bounds, and hands each reader to an event loop.
pub(crate) async fn accept_readers(
    socket: ReaderSocket,
    log: Arc<dyn LogService>,
    lock_service: Arc<LockService>,
    connections: ConnectionTable,
    port: Arc<PortState>,
) {
    let mut listener = Listener::new(socket.listener, connections, None);
    let mut handshakes = FuturesUnordered::new();
    let mut reader_count = 0;
    loop {
        tokio::select! {
            (stream, permit) = listener.accept_connection() => {
                handshakes.push(attach_reader(stream, permit, &socket.address, &*log, &port));
            }
            Some(result) = handshakes.next() => match result {
                Ok(Attachment::Writer(socket, permit)) => {
                    if let Err(error) = lock_service.add_writer(socket, permit) {
                        tracing::warn!(%error, "cannot serve the write lock");
                    }
                }
                Ok(Attachment::Reader(connection)) => {
                    // A reader with many sessions is never idle, so it cannot move later. Choosing by
                    // the loops' connections, of which some are idle, would put two on one loop.
                    let first_index = port.find_first_accepting_loop();
                    let loop_index = first_index + reader_count % (port.loops.len() - first_index);
                    reader_count += 1;
                    assign_connection(&port, loop_index, *connection).await;
                }
                Err(error) => tracing::debug!(%error, "a reader's handshake failed"),
            },
        }
    }
}
