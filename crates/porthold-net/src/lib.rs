//! Connections between Porthold's processes: worker threads, listeners, TLS and authentication.

mod clock;
mod closing;
mod contact;
mod credentials;
mod delay;
mod descriptors;
mod dialer;
mod framed;
mod grpc_memory;
mod handshake;
mod idle_polling;
mod io_uring;
mod isolation;
mod keepalive;
mod listener;
mod memory;
mod negotiation;
mod pacing;
mod polling;
mod server;
mod socket;
mod stream;
mod timer;
mod tls;
mod traffic;
mod transport;
mod workers;

pub use closing::{has_queued_output, reset_on_close};
pub use contact::{IsolationCause, LastContact};
pub use credentials::{Access, Credentials, Grant, RELOAD_INTERVAL};
pub use delay::{Delay, DelayQueue};
pub use descriptors::{DescriptorBudget, retry_open};
pub use framed::{
    FramedConnection, FramedService, FramedServiceId, HttpConnection, describe_connection_error,
};
pub use idle_polling::IdlePoller;
pub use io_uring::check_io_uring_permission;
pub use isolation::PeerStream;
pub use keepalive::KEEPALIVE_TIMEOUT;
pub use listener::{
    Accept, ConnectionLimits, ConnectionPermit, ConnectionTable, Listener, PeerKind, PortFull,
};
pub use memory::{MAX_SMALL_REPLY_BYTES, MemoryAccount, MemoryCharge, MemoryLimits};
pub use negotiation::{OUTDATED_CONNECTIONS_METRIC, VersionMismatch};
pub use pacing::pace_task;
pub use polling::PollingTrigger;
pub use server::{get_connection_id, get_input_counter, require_write_access};
pub use socket::{InputCounter, Socket};
pub use stream::{Stream, configure_socket, convert_unix_stream};
pub use timer::{LazyTimer, Timer};
pub use tls::{TlsSession, TlsStream};
pub use traffic::{Traffic, TrafficGuard, measure_traffic};
pub use transport::{Channel, TrafficClass, Transport};
pub use workers::{Workers, run_blocking};
