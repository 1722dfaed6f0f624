//! A cluster's tokens and TLS certificates.

use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use porthold_config::{ClusterConfig, split_address};
use porthold_core::{Error, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};
use subtle::ConstantTimeEq;
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;

use crate::dialer::Dialer;
use crate::tls::connect_tls;
use crate::{Socket, Stream, TlsStream, configure_socket, convert_unix_stream};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_TOKEN_BYTES: usize = 16;

/// What an authenticated peer may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Read pages, the log and status.
    ReadOnly,
    /// Anything.
    ReadWrite,
}

/// The secrets that one process holds. The default requires no token and uses no TLS.
#[derive(Clone, Default)]
pub struct Credentials {
    /// Highest access first.
    tokens: Vec<(Access, String)>,
    connector: Option<Arc<ClientConfig>>,
    pub(crate) acceptor: Option<Arc<ServerConfig>>,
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
        Self::load(cluster, cluster_file, false)
    }

    /// Loads what a node of `cluster` needs: both tokens, and its certificate if it uses TLS.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a file is missing or malformed.
    pub fn load_for_node(cluster: &ClusterConfig, cluster_file: &Path) -> Result<Self> {
        Self::load(cluster, cluster_file, true)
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
        Self::load_files(directory.into(), true, false)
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
        Self::load_files(directory.into(), false, false)
    }

    fn load(cluster: &ClusterConfig, cluster_file: &Path, is_node: bool) -> Result<Self> {
        match cluster.locate_credentials(cluster_file) {
            Some(directory) => Self::load_files(directory, cluster.uses_tls(), is_node),
            None => Ok(Self::default()),
        }
    }

    fn load_files(directory: std::path::PathBuf, uses_tls: bool, is_node: bool) -> Result<Self> {
        let mut credentials = Self::default();
        for (access, file_name) in [
            (Access::ReadWrite, Self::READ_WRITE_TOKEN_FILE),
            (Access::ReadOnly, Self::READ_ONLY_TOKEN_FILE),
        ] {
            let path = directory.join(file_name);
            let is_last_option = access == Access::ReadOnly && credentials.tokens.is_empty();
            if is_node || is_last_option || path.exists() {
                credentials.tokens.push((access, read_token(&path)?));
            }
        }
        if matches!(&credentials.tokens[..], [(_, first), (_, second)] if first == second) {
            return Err(describe_file_error(&directory, "the two tokens are equal"));
        }
        if uses_tls {
            credentials.connector = Some(load_connector(&directory)?);
            credentials.acceptor = is_node.then(|| load_acceptor(&directory)).transpose()?;
        }
        Ok(credentials)
    }

    /// Returns the token that this process presents, if the cluster requires one.
    pub fn get_token(&self) -> Option<&str> {
        self.tokens.first().map(|(_, token)| token.as_str())
    }

    /// Returns whether [`Self::connect`] uses TLS.
    pub fn uses_tls(&self) -> bool {
        self.connector.is_some()
    }

    /// Returns the access that `token` grants. Without tokens, every peer has full access.
    pub fn authenticate(&self, token: Option<&[u8]>) -> Option<Access> {
        if self.tokens.is_empty() {
            return Some(Access::ReadWrite);
        }
        let token = token?;
        let matched = self.tokens.iter().find(|(_, known)| known.as_bytes().ct_eq(token).into());
        matched.map(|(access, _)| *access)
    }

    /// Returns the token that `is_proved` accepts, and its access. Without tokens, it is offered the
    /// empty one, which has full access.
    pub fn find_proved_token(&self, is_proved: impl Fn(&str) -> bool) -> Option<(Access, &str)> {
        let open_access = self.tokens.is_empty().then_some((Access::ReadWrite, ""));
        let tokens = self.tokens.iter().map(|(access, token)| (*access, token.as_str()));
        tokens.chain(open_access).find(|(_, token)| is_proved(token))
    }

    /// Returns the access that the value of an HTTP `authorization` header grants.
    pub fn authenticate_header(&self, header: Option<&[u8]>) -> Option<Access> {
        self.authenticate(header.and_then(|header| header.strip_prefix(b"Bearer ")))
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
            let Some(connector) = &self.connector else {
                return Ok(Stream::Plain(socket));
            };
            let host = split_address(address).map_or(address, |(host, _)| host);
            let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
            let session = connect_tls(connector.clone(), name, &mut socket).await?;
            Ok(Stream::Tls(TlsStream { socket, session }))
        };
        timeout(HANDSHAKE_TIMEOUT, connect).await?
    }
}

fn describe_file_error(path: &Path, error: impl fmt::Display) -> Error {
    Error::Invalid(format!(
        "cannot load {}: {error}; `porthold credentials` creates a cluster's credentials",
        path.display()
    ))
}

fn read_token(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).map_err(|error| describe_file_error(path, error))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    if token.len() < MIN_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let rule = format!("a token is at least {MIN_TOKEN_BYTES} printable ASCII characters");
        return Err(describe_file_error(path, rule));
    }
    Ok(token.to_owned())
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_file_error(path, error))?;
    if certificates.is_empty() {
        return Err(describe_file_error(path, "the file has no PEM certificate"));
    }
    Ok(certificates)
}

/// An explicit provider leaves an embedding process's default provider alone.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
fn build_provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // A server picks the strongest common group, whatever the order, and P-384 would take most of a
    // handshake's time. Every TLS 1.3 client has P-256.
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    // A server takes the client's first choice. AES-128 has 10 rounds to the 14 of AES-256, and is as
    // strong as the key exchange.
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn load_connector(directory: &Path) -> Result<Arc<ClientConfig>> {
    let path = directory.join(Credentials::AUTHORITY_FILE);
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(&path)? {
        roots.add(certificate).map_err(|error| describe_file_error(&path, error))?;
    }
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_safe_default_protocol_versions()
        .map_err(|error| describe_file_error(&path, error))?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.enable_secret_extraction = true;
    Ok(Arc::new(config))
}

fn load_acceptor(directory: &Path) -> Result<Arc<ServerConfig>> {
    let chain = read_certificates(&directory.join(Credentials::CERTIFICATE_FILE))?;
    let path = directory.join(Credentials::KEY_FILE);
    let key =
        PrivateKeyDer::from_pem_file(&path).map_err(|error| describe_file_error(&path, error))?;
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| describe_file_error(&path, error))?;
    config.enable_secret_extraction = true;
    Ok(Arc::new(config))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_authority_does_not_turn_tls_off() {
        let (directory, token) = (tempfile::tempdir().unwrap(), "0123456789abcdef");
        std::fs::write(directory.path().join(Credentials::READ_WRITE_TOKEN_FILE), token).unwrap();
        let error = Credentials::load_from_directory(directory.path()).unwrap_err();
        assert!(error.to_string().contains("has no ca.crt"), "{error}");
        let credentials = Credentials::load_without_tls(directory.path()).unwrap();
        assert_eq!((credentials.get_token(), credentials.uses_tls()), (Some(token), false));
    }
}
