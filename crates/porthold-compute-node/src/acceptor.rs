//! Accepts connections and spreads them over the event loops.

use std::io::{self, ErrorKind};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use porthold_net::{ConnectionPermit, Credentials, Listener, convert_unix_stream};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::sync::mpsc;

use crate::event_loop::NewConnection;
use crate::port::PortState;
use crate::session::SessionState;
use crate::socket::Socket;

/// Binds `path`, replacing only a socket that no process listens on.
pub(crate) async fn bind_unix_socket(path: &Path) -> io::Result<UnixListener> {
    if path.symlink_metadata().is_ok_and(|metadata| metadata.file_type().is_socket())
        && let Err(error) = UnixStream::connect(path).await
        && error.kind() == ErrorKind::ConnectionRefused
    {
        std::fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    porthold_server::apply_original_umask(path)?;
    Ok(listener)
}

/// The event loops run for as long as this holds `_senders`.
pub(crate) async fn accept_clients(
    mut listener: Listener<TcpListener>,
    mut unix_listener: Option<Listener<UnixListener>>,
    port: Arc<PortState>,
    _senders: Vec<mpsc::Sender<NewConnection>>,
) {
    // The listener bounds the handshakes.
    let mut handshakes = FuturesUnordered::new();
    loop {
        let local_connection =
            OptionFuture::from(unix_listener.as_mut().map(Listener::accept_connection));
        let result = tokio::select! {
            (stream, permit) = listener.accept_connection() => {
                handshakes.push(prepare_socket(&port.credentials, permit, stream));
                continue;
            }
            Some((stream, permit)) = local_connection => {
                convert_unix_stream(stream).map(|stream| Socket::new(stream, permit, None))
            }
            Some(result) = handshakes.next() => result,
        };
        let Ok(socket) =
            result.inspect_err(|error| tracing::debug!(%error, "a client's handshake failed"))
        else {
            continue;
        };
        let session = SessionState::new(&socket.permit, &port);
        let loop_index = (port.find_first_accepting_loop()..port.loops.len())
            .min_by_key(|&index| port.loops[index].connection_count.load(Ordering::Relaxed))
            .expect("a port has a loop");
        assign_connection(&port, loop_index, (socket, session)).await;
    }
}

/// Hands `connection` to the event loop with `loop_index`, or closes it if the port is stopping.
pub(crate) async fn assign_connection(
    port: &PortState,
    loop_index: usize,
    connection: NewConnection,
) {
    if let Some(sender) = port.arrivals[loop_index].upgrade() {
        port.loops[loop_index].connection_count.fetch_add(1, Ordering::Relaxed);
        // It fails only after that loop has panicked.
        let _ = sender.send(connection).await;
    }
}

async fn prepare_socket(
    credentials: &Credentials,
    permit: ConnectionPermit,
    mut stream: TcpStream,
) -> io::Result<Socket> {
    let tls = credentials.run_handshake(&mut stream, &permit).await?;
    Ok(Socket::new(stream.into_std()?, permit, tls))
}
