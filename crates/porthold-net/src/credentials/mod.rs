//! A cluster's tokens and TLS certificates.

mod certificates;
mod grant;
mod secrets;
mod store;
#[cfg(test)]
mod tests;
mod tokens;

use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_config::{ClusterConfig, NodeConfig, split_address};
use porthold_core::metrics::{Registry, Series};
use porthold_core::{Error, Result};
use rustls::ServerConfig;
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;

use self::certificates::parse_server_name;
pub use self::grant::Grant;
use self::secrets::{Location, Secrets};
pub use self::store::RELOAD_INTERVAL;
use self::store::SecretStore;
use crate::dialer::Dialer;
use crate::tls::connect_tls;
use crate::{Socket, Stream, TlsStream, configure_socket, convert_unix_stream};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// What an authenticated peer may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Read pages, the log and status.
    ReadOnly,
    /// Anything.
    ReadWrite,
}

/// The secrets that one process holds. The default requires no token and uses no TLS.
///
/// A client reads its files again when it needs a secret that is older than [`RELOAD_INTERVAL`].
/// A node calls [`Self::reload_files`].
#[derive(Clone, Default)]
pub struct Credentials {
    store: Option<Arc<SecretStore>>,
    pub(crate) dialer: Dialer,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl Credentials {
    /// The file of the token that grants [`Access::ReadWrite`].
    pub const READ_WRITE_TOKEN_FILE: &str = "read-write.token";
    /// The file of the token that grants [`Access::ReadOnly`].
    pub const READ_ONLY_TOKEN_FILE: &str = "read-only.token";
    /// The optional file of further tokens that a node accepts, as lines of `read-write TOKEN` or `read-only TOKEN`.
    pub const ACCEPTED_TOKENS_FILE: &str = "accepted.tokens";
    /// The file of the certificate authorities that clients trust.
    pub const AUTHORITY_FILE: &str = "ca.crt";
    /// The file of the certificate chain that nodes present.
    pub const CERTIFICATE_FILE: &str = "node.crt";
    /// The file of that certificate's private key.
    pub const KEY_FILE: &str = "node.key";

    /// Loads what a client of `cluster` needs: either token, and the authority if it uses TLS.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a file is missing or malformed.
    pub fn load_for_client(cluster: &ClusterConfig, cluster_file: &Path) -> Result<Self> {
        Self::load(cluster, cluster_file, None)
    }

    /// Loads what a node of `cluster` needs: both tokens, and its certificate if it uses TLS.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a file is missing or malformed, or a client would refuse the certificate
    /// at an address of one of `nodes`.
    pub fn load_for_node(
        cluster: &ClusterConfig,
        cluster_file: &Path,
        nodes: &[NodeConfig],
    ) -> Result<Self> {
        let addresses = nodes.iter().flat_map(|node| [&node.address, &node.admin_address]);
        let hosts = addresses.filter_map(|address| Some(split_address(address)?.0.to_owned()));
        Self::load(cluster, cluster_file, Some(hosts.collect()))
    }

    /// Loads a client's credentials without a cluster file: a token, and the authority's certificate.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a file is missing or malformed.
    pub fn load_from_directory(directory: &Path) -> Result<Self> {
        let (name, file) = (directory.display(), Self::AUTHORITY_FILE);
        if directory.is_dir() && !directory.join(file).exists() {
            return Err(Error::Invalid(format!(
                "{name} has no {file}, so the token would be sent in clear; copy the cluster's {file} \
                 there or, for a cluster without TLS, use tls=0 in a SQLite URI, \
                 discover_without_tls or Credentials::load_without_tls"
            )));
        }
        Self::load_files(directory, true, None)
    }

    /// As [`Self::load_from_directory`], for a cluster with `tls = false`. The token is sent in clear.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the token is missing or malformed, or `directory` has an authority.
    pub fn load_without_tls(directory: &Path) -> Result<Self> {
        let (name, file) = (directory.display(), Self::AUTHORITY_FILE);
        if directory.join(file).exists() {
            let text = format!("TLS is turned off, but {name} has {file}; remove either");
            return Err(Error::Invalid(text));
        }
        Self::load_files(directory, false, None)
    }

    fn load(
        cluster: &ClusterConfig,
        cluster_file: &Path,
        node_hosts: Option<Vec<String>>,
    ) -> Result<Self> {
        match cluster.locate_credentials(cluster_file) {
            Some(directory) => Self::load_files(&directory, cluster.uses_tls(), node_hosts),
            None => Ok(Self::default()),
        }
    }

    fn load_files(
        directory: &Path,
        uses_tls: bool,
        node_hosts: Option<Vec<String>>,
    ) -> Result<Self> {
        // The process may change its working directory.
        let directory = std::path::absolute(directory).unwrap_or_else(|_| directory.into());
        let store = SecretStore::open(Location { directory, uses_tls, node_hosts })?;
        Ok(Self { store: Some(store.into()), dialer: Dialer::default() })
    }

    /// Returns `host` as a certificate must name it.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if TLS clients cannot verify it.
    pub fn normalize_host(host: &str) -> Result<String> {
        Ok(parse_server_name(host)?.to_str().into_owned())
    }

    /// Returns `read` of the current secrets, or `None` without credentials.
    fn read_secrets<T>(&self, read: impl FnOnce(&Secrets) -> Option<T>) -> Option<T> {
        read(&self.store.as_ref()?.get_secrets())
    }

    /// Reads the files again, for this value and its clones. On a node, it revokes the [`Grant`] of
    /// each token that is gone, and blocks while the files are changing.
    ///
    /// # Errors
    ///
    /// As when they were loaded. The previous secrets then stay in use.
    pub fn reload_files(&self) -> Result<()> {
        self.store.as_ref().map_or(Ok(()), |store| store.reload_files())
    }

    /// Returns a digest of the files in use, by which two nodes' credentials can be compared. Like
    /// the parsers, it ignores line endings and a byte order mark.
    pub fn compute_digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for (name, bytes) in
            self.read_secrets(|secrets| Some(secrets.files.clone())).unwrap_or_default()
        {
            let text = String::from_utf8_lossy(&bytes);
            let words = Vec::from_iter(text.trim_start_matches('\u{feff}').split_whitespace());
            hasher
                .update(name.as_bytes())
                .update(blake3::hash(words.join(" ").as_bytes()).as_bytes());
        }
        hasher.finalize().to_string()
    }

    /// Adds the expiry of a node's certificates, and whether its files are usable.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        let has_failed =
            self.store.as_ref().is_some_and(|store| store.has_reload_failed.load(Relaxed));
        let help = "1 while the credential files are unusable, and earlier ones stay in use.";
        registry.add_gauge("credentials_are_invalid", help, has_failed);
        for (file_name, expiry) in
            self.read_secrets(|secrets| Some(secrets.expiries.clone())).unwrap_or_default()
        {
            let series =
                Series::new("certificate_expiry_timestamp_seconds").with_label("file", file_name);
            registry.add_gauge(
                series,
                "When the first certificate of the file expires.",
                expiry as f64,
            );
        }
    }

    /// Returns the token that this process presents, if the cluster requires one.
    pub fn get_token(&self) -> Option<String> {
        self.read_secrets(|secrets| secrets.tokens.first().map(|(_, token)| token.clone()))
    }

    /// Returns whether [`Self::connect`] uses TLS.
    pub fn uses_tls(&self) -> bool {
        self.store.as_ref().is_some_and(|store| store.location.uses_tls)
    }

    pub(crate) fn get_acceptor(&self) -> Option<Arc<ServerConfig>> {
        self.read_secrets(|secrets| secrets.acceptor.clone())
    }

    /// Returns the access that `token` grants. Without tokens, every peer has full access.
    pub fn authenticate(&self, token: Option<&[u8]>) -> Option<Access> {
        if self.store.is_none() {
            return Some(Access::ReadWrite);
        }
        let token = token?;
        self.read_secrets(|secrets| secrets.find_access(token))
    }

    /// Returns the token that `is_proved` accepts, and its access, and records them in `grant`. Without
    /// tokens, it is offered the empty one, which has full access.
    pub fn find_proved_token(
        &self,
        is_proved: impl Fn(&str) -> bool,
        grant: &Grant,
    ) -> Option<(Access, String)> {
        if self.store.is_none() {
            return is_proved("").then(|| (Access::ReadWrite, String::new()));
        }
        let (_, token) = self.read_secrets(|secrets| {
            secrets.tokens.iter().find(|(_, token)| is_proved(token)).cloned()
        })?;
        Some((self.authenticate_connection(Some(token.as_bytes()), grant)?, token))
    }

    /// Returns the access that the value of an HTTP `authorization` header gives to the connection of `grant`.
    pub fn authenticate_header(&self, header: Option<&[u8]>, grant: &Grant) -> Option<Access> {
        self.authenticate_connection(header.and_then(parse_bearer_token), grant)
    }

    /// Connects to `address`: `host:port`, with TLS if the cluster uses it, or the absolute path of a
    /// Unix socket, which has none.
    ///
    /// # Errors
    ///
    /// The connection's or handshake's error, or `TimedOut` after 5 s.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        self.connect_within(address, HANDSHAKE_TIMEOUT).await
    }

    /// Waits for the lookup of the host of `address`, so that it does not count against the timeout
    /// of a single call. [`Self::connect`] reports a failure.
    pub async fn prefetch_address(&self, address: &str) {
        let _ = self.dialer.resolve_address(address).await;
    }

    /// As [`Self::connect`], with at most `tcp_timeout` for the name lookup and TCP's handshake.
    pub(crate) async fn connect_within(
        &self,
        address: &str,
        tcp_timeout: Duration,
    ) -> io::Result<Stream> {
        let connect = async {
            if address.starts_with('/') {
                let socket = convert_unix_stream(UnixStream::connect(address).await?)?;
                return Ok(Stream::Plain(Socket::new(TcpStream::from_std(socket)?)));
            }
            let socket = timeout(tcp_timeout, self.dialer.connect(address)).await??;
            configure_socket(&socket)?;
            let mut socket = Socket::new(socket);
            let Some(connector) = self.read_secrets(|secrets| secrets.connector.clone()) else {
                return Ok(Stream::Plain(socket));
            };
            let host = split_address(address).map_or(address, |(host, _)| host);
            let name = parse_server_name(host).map_err(io::Error::other)?;
            let session = connect_tls(connector, name, &mut socket).await?;
            Ok(Stream::Tls(TlsStream { socket, session }))
        };
        timeout(HANDSHAKE_TIMEOUT, connect).await?
    }
}

/// Returns the token in the value of an HTTP `authorization` header.
fn parse_bearer_token(header: &[u8]) -> Option<&[u8]> {
    // The scheme is case-insensitive, and any number of spaces follows it (RFC 9110, 11.1 and 11.4).
    let (scheme, token) = header.split_first_chunk::<7>()?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| token.trim_ascii_start())
}
