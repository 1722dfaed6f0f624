//! Builds the TLS configurations from PEM files, and checks that a node's certificate is usable.

use std::sync::Arc;

use porthold_core::Error;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};

pub(super) type ParseResult<T> = Result<T, Box<dyn std::error::Error>>;

/// The certificates of one file. There is at least one.
pub(super) struct Certificates(Vec<CertificateDer<'static>>);

impl Certificates {
    pub(super) fn parse(pem: &[u8]) -> ParseResult<Self> {
        let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        if certificates.is_empty() {
            return Err("the file has no PEM certificate".into());
        }
        Ok(Self(certificates))
    }

    /// Returns when the first of them expires, in seconds since 1970.
    pub(super) fn find_expiry(&self) -> ParseResult<i64> {
        self.0.iter().try_fold(i64::MAX, |earliest, certificate| {
            let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
            Ok(earliest.min(certificate.validity().not_after.timestamp()))
        })
    }

    pub(super) fn build_roots(&self) -> ParseResult<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        self.0.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
        Ok(roots.into())
    }

    /// Verifies this chain as a client that trusts `roots` and connects to `host` does.
    pub(super) fn verify_chain(&self, roots: Arc<RootCertStore>, host: &str) -> ParseResult<()> {
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots, build_provider()).build()?;
        let name = parse_server_name(host)?;
        match verifier.verify_server_cert(&self.0[0], &self.0[1..], &name, &[], UnixTime::now()) {
            Ok(_) => Ok(()),
            Err(error) => Err(format!(
                "a client with ca.crt would refuse it for host={host} ({error}). It must be current, \
                 name that host, and have only RSA, P-256, P-384 or Ed25519 keys in its chain"
            ).into()),
        }
    }

    pub(super) fn build_acceptor(self, key_pem: &[u8]) -> ParseResult<Arc<ServerConfig>> {
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(self.0, PrivateKeyDer::from_pem_slice(key_pem)?)?;
        config.enable_secret_extraction = true;
        Ok(Arc::new(config))
    }
}

/// Accepts any case, the final dot of an absolute name, and the brackets of an IPv6 address.
pub(super) fn parse_server_name(host: &str) -> Result<ServerName<'static>, Error> {
    let address = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
    let name = address.or(host.strip_suffix('.')).unwrap_or(host);
    ServerName::try_from(name.to_ascii_lowercase()).map_err(|_| {
        Error::Invalid(format!(
            "host={host:?} cannot be in a certificate: use a DNS name, or an IP address in its \
             standard form"
        ))
    })
}

pub(super) fn build_connector(roots: Arc<RootCertStore>) -> ParseResult<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.enable_secret_extraction = true;
    Ok(Arc::new(config))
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
