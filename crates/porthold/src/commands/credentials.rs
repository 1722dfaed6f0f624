//! `porthold credentials`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, split_address};
use porthold_rpc::Credentials;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};

use super::output::print_line;
use crate::process::refuse;

const AUTHORITY_KEY_FILE: &str = "ca.key";

#[derive(Args)]
pub struct CredentialsArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE", default_value = CLUSTER_FILE_NAME)]
    cluster: PathBuf,
    /// More hosts for the certificate, such as a load balancer or a spare machine
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
}

/// Keeps existing tokens and the authority, and issues the node certificate again.
pub fn run_credentials(arguments: CredentialsArguments) -> Result<()> {
    let config = ClusterConfig::load(&arguments.cluster)?;
    let directory = config.locate_credentials(&arguments.cluster).ok_or_else(|| {
        refuse(format!(
            "{} names no credentials; add the lines `credentials = \"credentials\"` and `tls = true` at its top",
            arguments.cluster.display()
        ))
    })?;
    let (authority_path, key_path) =
        (directory.join(Credentials::AUTHORITY_FILE), directory.join(AUTHORITY_KEY_FILE));
    if authority_path.exists() && !key_path.exists() {
        return Err(refuse(format!(
            "cannot issue a certificate: {} is missing",
            key_path.display()
        )));
    }
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    for file_name in [Credentials::READ_WRITE_TOKEN_FILE, Credentials::READ_ONLY_TOKEN_FILE] {
        // `rand::random` is a cryptographic generator, seeded by the operating system.
        let token = format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>());
        write_missing_file(&directory.join(file_name), &token)?;
    }
    write_missing_file(&key_path, &KeyPair::generate()?.serialize_pem())?;
    let key = fs::read_to_string(&key_path)
        .with_context(|| format!("cannot read {}", key_path.display()))?;
    let authority = create_authority(&config, KeyPair::from_pem(&key)?)?;
    write_missing_file(&authority_path, &authority.pem())?;

    let addresses = config.nodes.iter().flat_map(|node| [&node.address, &node.admin_address]);
    let mut hosts: BTreeSet<_> =
        addresses.filter_map(|address| Some(split_address(address)?.0.to_owned())).collect();
    hosts.extend(arguments.hosts.into_iter().chain(["localhost".into(), "127.0.0.1".into()]));
    let mut parameters = CertificateParams::new(Vec::from_iter(hosts))?;
    parameters.distinguished_name.push(DnType::CommonName, "Porthold node");
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    let node_key = KeyPair::generate()?;
    let certificate = parameters.signed_by(&node_key, &authority)?;
    write_file(&directory.join(Credentials::KEY_FILE), &node_key.serialize_pem())?;
    write_file(&directory.join(Credentials::CERTIFICATE_FILE), &certificate.pem())?;
    print_line(format_args!(
        "Nodes need every file but {AUTHORITY_KEY_FILE}. A client needs {} and one token.",
        Credentials::AUTHORITY_FILE
    ));
    Ok(())
}

/// The name depends only on the database, so that a later run issues under the same authority.
fn create_authority(
    config: &ClusterConfig,
    key: KeyPair,
) -> Result<CertifiedIssuer<'static, KeyPair>> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Porthold {}", config.database));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(CertifiedIssuer::self_signed(parameters, key)?)
}

fn write_missing_file(path: &Path, text: &str) -> Result<()> {
    if path.exists() {
        print_line(format_args!("Kept  {}", path.display()));
        return Ok(());
    }
    write_file(path, text)
}

fn write_file(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    print_line(format_args!("Wrote {}", path.display()));
    Ok(())
}
