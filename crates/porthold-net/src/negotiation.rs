//! The exchange of protocol versions that starts every gRPC, framed and admin connection, after TLS.
//!
//! Each end sends its preface, and acts on nothing that the other sends unless their ranges overlap.
//! See `journal/design/version-negotiation.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, io};

use futures::TryFutureExt;
use parking_lot::Mutex;
use porthold_core::metrics::Registry;
use porthold_protocol::version::{
    PREFACE_MAGIC, PROTOCOL_VERSIONS, Preface, VersionRange, get_offered_versions,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::{Credentials, PeerStream};

/// The first bytes of a TLS alert and of a TLS handshake.
const TLS_RECORD_TYPES: [u8; 2] = [21, 22];
/// A refused peer retries many times a second, so at most one refusal is logged in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// How long a node's status shows its last refusal.
const REPORT_DURATION: Duration = Duration::from_secs(60);

/// The process's refused connections, in both directions.
static REFUSALS: Mutex<Refusals> = Mutex::new(Refusals { count: 0, last: None, logged_at: None });

/// The gauge of the open connections whose peer lacks this build's newest version.
pub const OUTDATED_CONNECTIONS_METRIC: &str = "outdated_connections";

static OUTDATED_COUNT: AtomicU64 = AtomicU64::new(0);
/// When an outdated peer was last logged, by its host.
static OUTDATED_HOSTS: Mutex<BTreeMap<String, Instant>> = Mutex::new(BTreeMap::new());

/// Counts in [`OUTDATED_CONNECTIONS_METRIC`] until it is dropped.
#[derive(Debug)]
pub(crate) struct OutdatedConnection(());

impl OutdatedConnection {
    /// Returns `None` if `versions` include this build's newest.
    pub(crate) fn detect(peer: &str, versions: VersionRange) -> Option<Self> {
        if versions.max >= PROTOCOL_VERSIONS.max {
            return None;
        }
        let host = peer.rsplit_once(':').map_or(peer, |(host, _)| host);
        let mut hosts = OUTDATED_HOSTS.lock();
        hosts.retain(|_, logged_at| logged_at.elapsed() < REPORT_DURATION);
        if !hosts.contains_key(host) {
            hosts.insert(host.into(), Instant::now());
            drop(hosts);
            tracing::info!(peer, %versions, "accepted a connection from an earlier release");
        }
        OUTDATED_COUNT.fetch_add(1, Ordering::Relaxed);
        Some(Self(()))
    }
}

impl Drop for OutdatedConnection {
    fn drop(&mut self) {
        OUTDATED_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

struct Refusals {
    count: u64,
    last: Option<(Instant, VersionMismatch)>,
    logged_at: Option<Instant>,
}

/// The error of a connection whose ends have no protocol version in common.
#[derive(Clone, Debug)]
pub struct VersionMismatch {
    peer: String,
    peer_versions: Option<VersionRange>,
    own_versions: VersionRange,
}

impl fmt::Display for VersionMismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "incompatible builds: {} ", self.peer)?;
        match self.peer_versions {
            Some(versions) => write!(formatter, "speaks protocol versions {versions}")?,
            None => write!(formatter, "sent no protocol versions, like releases before 0.3.0")?,
        }
        write!(formatter, ", and this build speaks {}", self.own_versions)
    }
}

impl std::error::Error for VersionMismatch {}

impl VersionMismatch {
    /// Returns the error for `peer`, after adding it to the process's log, status and metrics.
    pub fn record_refusal(peer: &str, peer_versions: Option<VersionRange>) -> Self {
        let (error, now) = (
            Self { peer: peer.into(), peer_versions, own_versions: get_offered_versions() },
            Instant::now(),
        );
        let mut refusals = REFUSALS.lock();
        refusals.count += 1;
        refusals.last = Some((now, error.clone()));
        if refusals.logged_at.is_none_or(|logged_at| now - logged_at >= LOG_INTERVAL) {
            refusals.logged_at = Some(now);
            drop(refusals);
            tracing::warn!(%error, "refused a connection");
        }
        error
    }

    /// Describes the process's last refusal, if it is recent.
    pub fn describe_last_refusal() -> Option<String> {
        let (refused_at, error) = REFUSALS.lock().last.clone()?;
        let age = Some(refused_at.elapsed()).filter(|&age| age < REPORT_DURATION)?;
        Some(format!("refused a connection {} s ago: {error}", age.as_secs()))
    }

    /// Adds the counts of the process's refusals and outdated connections.
    pub fn collect_metrics(registry: &mut Registry) {
        let help = "Accepted connections from an earlier release, which finalizing would cut off.";
        registry.add_gauge(OUTDATED_CONNECTIONS_METRIC, help, &OUTDATED_COUNT);
        registry.add_counter(
            "incompatible_connections_total",
            "Connections refused for lack of a common protocol version.",
            REFUSALS.lock().count,
        );
    }

    /// Returns the mismatch that caused `error`, if one did.
    pub fn find_in<'a>(error: &'a (dyn std::error::Error + 'static)) -> Option<&'a Self> {
        std::iter::successors(Some(error), |error| error.source())
            .find_map(|error| error.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())
    }
}

/// Runs either end of the exchange with `peer`, and sets the version of `stream`. Returns the peer's versions.
pub(crate) async fn negotiate_version(
    stream: &mut PeerStream,
    peer: &str,
) -> io::Result<VersionRange> {
    // The cluster version may rise meanwhile, and both ends must choose from the same ranges.
    let own_versions = get_offered_versions();
    send_preface(stream, own_versions).await?;
    let peer_versions;
    (stream.version, peer_versions) = receive_preface(stream, own_versions, peer).await?;
    stream.peer_versions = Some(peer_versions);
    Ok(peer_versions)
}

async fn send_preface(
    stream: &mut (impl AsyncWrite + Unpin),
    versions: VersionRange,
) -> io::Result<()> {
    stream.write_all(versions.encode_preface().as_flattened()).await?;
    stream.flush().await
}

/// Returns the version that both ends choose, and the peer's versions.
async fn receive_preface(
    stream: &mut (impl AsyncRead + Unpin),
    own_versions: VersionRange,
    peer: &str,
) -> io::Result<(u32, VersionRange)> {
    let mut preface = Preface::default();
    let bytes = preface.as_flattened_mut();
    let length = stream.read(bytes).await?;
    if length == 0 {
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection"));
    } else if TLS_RECORD_TYPES.contains(&bytes[0]) {
        return Err(io::Error::other("the peer uses TLS, and this process does not"));
    } else if bytes[0] == PREFACE_MAGIC[0] {
        stream.read_exact(&mut bytes[length..]).await?;
    }
    let peer_versions = VersionRange::decode_preface(preface);
    (peer_versions
        .and_then(|versions| Some((own_versions.find_common_version(versions)?, versions))))
    .ok_or_else(|| io::Error::other(VersionMismatch::record_refusal(peer, peer_versions)))
}

impl Credentials {
    /// Connects to the admin port at `address`. Writes do not wait for the node's preface, so a paused
    /// node finds the request when it resumes. The first read fails on a [`VersionMismatch`].
    ///
    /// # Errors
    ///
    /// As [`Self::connect`].
    pub async fn connect_admin(
        &self,
        address: &str,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
        let (mut reader, mut writer) = tokio::io::split(self.connect(address).await?);
        let own_versions = get_offered_versions();
        send_preface(&mut writer, own_versions).await?;
        let peer = address.to_owned();
        let reply = async move {
            receive_preface(&mut reader, own_versions, &peer)
                .await
                .map(|_| ReaderStream::new(reader))
        };
        Ok(tokio::io::join(StreamReader::new(Box::pin(reply.try_flatten_stream())), writer))
    }
}
