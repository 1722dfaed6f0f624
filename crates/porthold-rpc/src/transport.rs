//! Connections between nodes.

use std::time::Duration;

use porthold_core::{Error, Result};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Endpoint, Server};

const WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 1 << 20;

/// Opens and accepts every gRPC connection of one process.
#[derive(Clone, Debug, Default)]
pub struct Transport {}

impl Transport {
    /// Returns a channel to `address` (`host:port`) that connects on first use and reconnects.
    pub fn connect(&self, address: &str) -> Result<Channel> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|error| Error::Invalid(format!("address {address:?}: {error}")))?;
        Ok(endpoint
            .connect_timeout(Duration::from_secs(1))
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .connect_lazy())
    }

    /// Serves `routes` on `listener` until the future is dropped.
    pub async fn serve(&self, listener: TcpListener, routes: Routes) -> Result<()> {
        Server::builder()
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .add_routes(routes)
            .serve_with_incoming(TcpIncoming::from(listener).with_nodelay(Some(true)))
            .await
            .map_err(|error| Error::Unavailable(format!("gRPC server stopped: {error}")))
    }
}
