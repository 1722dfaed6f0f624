//! `porthold credentials`.

mod rotation;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use porthold_cluster::{create_directory, write_file};
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, split_address};
use porthold_net::Credentials;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertifiedIssuer, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose,
};
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};

use self::rotation::{PENDING_FILE, RotationStep, rotate_credentials};
use super::output::print_line;
use crate::process::refuse;

const AUTHORITY_KEY_FILE: &str = "ca.key";

type Authority = CertifiedIssuer<'static, KeyPair>;

#[derive(Args)]
pub struct CredentialsArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE", default_value = CLUSTER_FILE_NAME)]
    cluster: PathBuf,
    /// More hosts for the certificate, such as a load balancer or a spare machine
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Run one step of replacing both tokens and the authority. Copy the files to every machine after each
    #[arg(long, value_name = "STEP")]
    rotate: Option<RotationStep>,
    /// Rotate although a node does not answer, or lacks the previous step's files
    #[arg(long, requires = "rotate")]
    force: bool,
}

/// Keeps existing tokens and the authority, and issues the node certificate again.
pub async fn run_credentials(arguments: CredentialsArguments) -> Result<()> {
    let config = ClusterConfig::load(&arguments.cluster)?;
    let directory = config.locate_credentials(&arguments.cluster).ok_or_else(|| {
        refuse(format!(
            "{} names no credentials; add the line `credentials = \"credentials\"` at its top",
            arguments.cluster.display()
        ))
    })?;
    let addresses = config.nodes.iter().flat_map(|node| [&node.address, &node.admin_address]);
    let node_hosts = addresses.filter_map(|address| Some(split_address(address)?.0));
    let added_hosts = arguments.hosts.iter().map(String::as_str).chain(["localhost", "127.0.0.1"]);
    let hosts = normalize_hosts(node_hosts.chain(added_hosts))?;
    remove_temporary_files(&directory)?;
    if let Some(step) = arguments.rotate {
        return rotate_credentials(step, &arguments, &directory, &hosts).await;
    }

    if directory.join(PENDING_FILE).exists() {
        return Err(refuse("a rotation is in progress; complete it with --rotate first"));
    }

    let authority =
        create_authority(&config, load_or_generate_key(&directory.join(AUTHORITY_KEY_FILE))?)?;
    let node_key = generate_key()?;
    let certificate = issue_certificate(&hosts, &node_key, &authority)?;
    check_existing_files(&directory, &authority, &certificate).map_err(|cause| {
        refuse(format!(
            "cannot issue a certificate for database {}: {cause}. Nothing was changed. Renew the \
             files with their own issuer, or set `credentials` to a new directory",
            config.database
        ))
    })?;

    create_directory(&directory)?;
    // In this order, `check_existing_files` accepts the files of an interrupted run.
    for (file_name, text, may_replace) in [
        (Credentials::READ_WRITE_TOKEN_FILE, generate_token() + "\n", false),
        (Credentials::READ_ONLY_TOKEN_FILE, generate_token() + "\n", false),
        (AUTHORITY_KEY_FILE, authority.key().serialize_pem(), false),
        (Credentials::AUTHORITY_FILE, authority.pem(), false),
        (Credentials::CERTIFICATE_FILE, certificate.pem(), true),
        (Credentials::KEY_FILE, node_key.serialize_pem(), true),
    ] {
        let path = directory.join(file_name);
        if may_replace || !path.exists() {
            write_file(&path, text.as_bytes(), may_replace)?;
            print_line(format_args!("Wrote {}", path.display()));
        } else {
            print_line(format_args!("Kept  {}", path.display()));
        }
    }
    print_line(format_args!("The certificate is for {}.", Vec::from_iter(hosts).join(", ")));
    print_line(format_args!(
        "Nodes need every file but {AUTHORITY_KEY_FILE}. A client needs {} and one token.",
        Credentials::AUTHORITY_FILE
    ));
    Ok(())
}

/// Returns `hosts` as a certificate names them. One may start with a wildcard label.
fn normalize_hosts<'a>(hosts: impl Iterator<Item = &'a str>) -> Result<BTreeSet<String>> {
    let normalize_host = |host: &str| {
        let (wildcard, name) = host.strip_prefix("*.").map_or(("", host), |name| ("*.", name));
        let name = Credentials::normalize_host(name).map_err(|error| refuse(error.to_string()))?;
        Ok(format!("{wildcard}{name}"))
    };
    hosts.map(str::trim).map(normalize_host).collect()
}

/// Removes the temporary files of an interrupted `write_file`. One can hold the authority's key, which a
/// copy of the directory without `ca.key` would then give to every node.
fn remove_temporary_files(directory: &Path) -> Result<()> {
    if !directory.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let suffix = name.as_encoded_bytes().strip_prefix(b".tmp").unwrap_or_default();
        if suffix.len() == "XXXXXX".len() && suffix.iter().all(u8::is_ascii_alphanumeric) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// `rand::random` is a cryptographic generator, seeded by the operating system.
fn generate_token() -> String {
    Credentials::format_token(rand::random())
}

/// P-256 signs and verifies many times faster than the library's default, P-384.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn load_or_generate_key(path: &Path) -> Result<KeyPair> {
    if !path.exists() {
        return generate_key();
    }
    let read_key = || anyhow::Ok(KeyPair::from_pem(&fs::read_to_string(path)?)?);
    read_key().map_err(|error| refuse(format!("cannot read {}: {error}", path.display())))
}

/// The name depends only on the database, so that a later run issues under the same authority.
fn create_authority(config: &ClusterConfig, key: KeyPair) -> Result<Authority> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Porthold {}", config.database));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(CertifiedIssuer::self_signed(parameters, key)?)
}

fn issue_certificate(
    hosts: &BTreeSet<String>,
    key: &KeyPair,
    authority: &Authority,
) -> Result<Certificate> {
    let mut parameters = CertificateParams::new(Vec::from_iter(hosts.iter().cloned()))?;
    parameters.distinguished_name.push(DnType::CommonName, "Porthold node");
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters.signed_by(key, authority)?)
}

/// Checks that clients would trust `certificate`, and that `authority` issued the one it replaces.
fn check_existing_files(
    directory: &Path,
    authority: &Authority,
    certificate: &Certificate,
) -> Result<(), String> {
    let [trusted_path, authority_key_path, certificate_path, key_path] = [
        Credentials::AUTHORITY_FILE,
        AUTHORITY_KEY_FILE,
        Credentials::CERTIFICATE_FILE,
        Credentials::KEY_FILE,
    ]
    .map(|file_name| directory.join(file_name));
    for (path, required_path) in [
        (&trusted_path, &authority_key_path),
        (&certificate_path, &authority_key_path),
        (&key_path, &certificate_path),
    ] {
        if path.exists() && !required_path.exists() {
            return Err(format!(
                "{} exists, but {} is missing",
                path.display(),
                required_path.display()
            ));
        }
    }
    let describe_mismatch = |path: &Path, error: anyhow::Error| {
        format!("{} is not from this database's authority ({error})", path.display())
    };
    if trusted_path.exists() {
        let verify_new = || {
            let roots = CertificateDer::pem_file_iter(&trusted_path)?.collect::<Result<_, _>>()?;
            verify_issuer(certificate.der(), roots)
        };
        verify_new().map_err(|error| describe_mismatch(&trusted_path, error))?;
    }
    if certificate_path.exists() {
        let verify_existing = || {
            let existing = CertificateDer::from_pem_file(&certificate_path)?;
            verify_issuer(&existing, vec![authority.der().clone()])
        };
        verify_existing().map_err(|error| describe_mismatch(&certificate_path, error))?;
    }
    Ok(())
}

/// Verifies `certificate` as a client that trusts `roots` does, whatever its hosts.
#[allow(deprecated, reason = "the provider is the one that nodes and clients use")]
fn verify_issuer(certificate: &CertificateDer, roots: Vec<CertificateDer>) -> Result<()> {
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(roots);
    let algorithms = rustls::crypto::ring::default_provider().signature_verification_algorithms.all;
    let (certificate, now) = (certificate.try_into()?, UnixTime::now());
    Ok(verify_server_cert_signed_by_trust_anchor(&certificate, &store, &[], now, algorithms)?)
}
