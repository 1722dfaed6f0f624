//! `porthold credentials --rotate`.
//!
//! A node with the files of one step works with a node or client that has those of the next, and with any
//! mix of the two. Each step can be repeated after an interruption.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result};
use clap::ValueEnum;
use porthold_cluster::{Cluster, write_file};
use porthold_config::ClusterConfig;
use porthold_net::Credentials;
use rcgen::KeyPair;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::extensions::GeneralName;

use super::{
    AUTHORITY_KEY_FILE, CredentialsArguments, create_authority, generate_key, generate_token,
    issue_certificate, load_or_generate_key, normalize_hosts, verify_issuer,
};
use crate::commands::output::print_line;
use crate::process::refuse;

/// Each access level, as `accepted.tokens` names it, and its file.
const TOKEN_FILES: [(&str, &str); 2] = [
    ("read-write", Credentials::READ_WRITE_TOKEN_FILE),
    ("read-only", Credentials::READ_ONLY_TOKEN_FILE),
];
/// Holds the new secrets during a rotation. Like `ca.key`, it stays on the operator's machine.
pub const PENDING_FILE: &str = "rotation.key";
const OTHER_ISSUER_TEXT: &str = "node.crt is not from the authority of a ca.key in this directory";

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum RotationStep {
    /// Accept new tokens and trust a new authority, beside the old ones
    Prepare,
    /// Present the new tokens, and a certificate from the new authority
    Switch,
    /// Stop accepting the old tokens and authority
    Finish,
}

/// What a rotation replaces the files with.
#[derive(serde::Serialize, serde::Deserialize)]
struct NewSecrets {
    tokens: [String; 2],
    /// `None` if the cluster has certificates of another issuer, which are then left alone.
    authority: Option<NewAuthority>,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct NewAuthority {
    certificate: String,
    key: String,
    node_certificate: String,
    node_key: String,
    /// What `node_certificate` replaces. A file of release 0.5.0 lacks it.
    old_node_certificate: Option<String>,
}

struct Directory<'a>(&'a Path);

pub async fn rotate_credentials(
    step: RotationStep,
    arguments: &CredentialsArguments,
    path: &Path,
    hosts: &BTreeSet<String>,
) -> Result<()> {
    let (cluster, directory) = (Cluster::attach(&arguments.cluster)?, Directory(path));
    let mut secrets = if path.join(PENDING_FILE).exists() {
        serde_json::from_str(&directory.read_text(PENDING_FILE)?)
            .with_context(|| format!("cannot parse {PENDING_FILE}"))?
    } else if step == RotationStep::Prepare {
        directory.generate_secrets(&cluster.config())?
    } else {
        return Err(refuse("no rotation is in progress; start with --rotate prepare"));
    };
    secrets.authority.take_if(|authority| directory.has_other_certificate(authority));
    let (has_started_switch, has_switched) = directory.check_switch(&secrets);
    match &mut secrets.authority {
        Some(authority) => {
            let missing_hosts = authority.list_missing_hosts(hosts)?;
            if !missing_hosts.is_empty() && !has_started_switch {
                authority.add_hosts(&cluster.config(), missing_hosts)?;
            } else if !missing_hosts.is_empty() && !arguments.hosts.is_empty() {
                return Err(refuse(format!(
                    "the rotation has switched, and its certificate lacks hosts={missing_hosts:?}; \
                     complete it without --hosts, and then run `porthold credentials --hosts`"
                )));
            }
        }
        None if !arguments.hosts.is_empty() => {
            return Err(refuse(format!(
                "hosts={:?} cannot be added: {OTHER_ISSUER_TEXT}",
                arguments.hosts
            )));
        }
        None => {}
    }
    directory.write_text(PENDING_FILE, &serde_json::to_string(&secrets)?)?;
    match step {
        RotationStep::Prepare if has_started_switch => {
            return Err(refuse("the rotation has switched; continue with --rotate finish"));
        }
        RotationStep::Prepare => directory.accept_secrets(&secrets)?,
        RotationStep::Switch => {
            if !has_started_switch {
                // It changes nothing unless `prepare` was interrupted.
                directory.accept_secrets(&secrets)?;
                check_nodes(&cluster, arguments.force).await?;
            }
            directory.present_secrets(&secrets)?;
        }
        RotationStep::Finish if !has_switched => return Err(refuse("run --rotate switch first")),
        RotationStep::Finish => {
            // An interrupted run has checked the nodes, and then emptied this file.
            if !directory.has_text(Credentials::ACCEPTED_TOKENS_FILE, "") {
                check_nodes(&cluster, arguments.force).await?;
            }
            directory.remove_old_secrets(&secrets)?;
        }
    }
    if secrets.authority.is_none() {
        print_line(format_args!("Only the tokens are replaced: {OTHER_ISSUER_TEXT}."));
    }
    print_line(match step {
        RotationStep::Prepare => {
            "Copy the files to every node, and ca.crt to every client. Then run --rotate switch."
        }
        RotationStep::Switch => {
            "Copy the files to every node, and its token to every client. Then run --rotate finish."
        }
        RotationStep::Finish => "Copy the files to every node, and ca.crt to every client.",
    });
    print_line(format_args!("{AUTHORITY_KEY_FILE} and {PENDING_FILE} stay on this machine."));
    Ok(())
}

async fn check_nodes(cluster: &Cluster, is_forced: bool) -> Result<()> {
    let mismatches =
        if is_forced { Vec::new() } else { cluster.list_credential_mismatches().await? };
    if mismatches.is_empty() {
        return Ok(());
    }
    Err(refuse(format!(
        "not every node has the previous step's files, so nothing was changed. Copy them, or pass --force to cut those nodes off:\n{}",
        mismatches.join("\n")
    )))
}

impl Directory<'_> {
    fn read_text(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(text.trim_start_matches('\u{feff}').trim().into())
    }

    /// Replaces the file `name`, unless it has `text`.
    fn write_text(&self, name: &str, text: &str) -> Result<()> {
        if !self.has_text(name, text) {
            let path = self.0.join(name);
            write_file(&path, format!("{}\n", text.trim_end_matches('\n')).as_bytes(), true)?;
            print_line(format_args!("Wrote {}", path.display()));
        }
        Ok(())
    }

    fn has_text(&self, name: &str, text: &str) -> bool {
        self.read_text(name).is_ok_and(|actual| actual == text.trim())
    }

    fn generate_secrets(&self, config: &ClusterConfig) -> Result<NewSecrets> {
        let mut secrets =
            NewSecrets { tokens: [generate_token(), generate_token()], authority: None };
        if self.has_issued_certificate(config)? {
            let old_node_certificate = self.read_text(Credentials::CERTIFICATE_FILE)?;
            let hosts = list_certified_hosts(&old_node_certificate)?;
            let authority = create_authority(config, generate_key()?)?;
            let node_key = generate_key()?;
            secrets.authority = Some(NewAuthority {
                node_certificate: issue_certificate(&hosts, &node_key, &authority)?.pem(),
                node_key: node_key.serialize_pem(),
                certificate: authority.pem(),
                key: authority.key().serialize_pem(),
                old_node_certificate: Some(old_node_certificate),
            });
        }
        Ok(secrets)
    }

    /// Returns whether the nodes' certificate is from the authority of `ca.key`.
    fn has_issued_certificate(&self, config: &ClusterConfig) -> Result<bool> {
        let key_path = self.0.join(AUTHORITY_KEY_FILE);
        if !key_path.exists() {
            return Ok(false);
        }
        let authority = create_authority(config, load_or_generate_key(&key_path)?)?;
        let text = self.read_text(Credentials::CERTIFICATE_FILE)?;
        let certificate = CertificateDer::from_pem_slice(text.as_bytes())?;
        Ok(verify_issuer(&certificate, vec![authority.der().clone()]).is_ok())
    }

    /// Returns whether the operator has installed a certificate since the rotation began.
    fn has_other_certificate(&self, authority: &NewAuthority) -> bool {
        let name = Credentials::CERTIFICATE_FILE;
        let parse_pem = |text: &str| CertificateDer::from_pem_slice(text.as_bytes()).ok();
        let current = self.read_text(name).ok().and_then(|text| parse_pem(&text));
        let (Some(current), Some(old_text)) = (current, &authority.old_node_certificate) else {
            return false;
        };
        let is_other = |text: &String| parse_pem(text).as_ref() != Some(&current);
        is_other(old_text) && is_other(&authority.node_certificate)
    }

    /// Returns whether any, and whether all, of the files that `switch` replaces are new.
    fn check_switch(&self, secrets: &NewSecrets) -> (bool, bool) {
        let is_new = |(name, text): &(&str, &str)| self.has_text(name, text);
        let files = secrets.list_presented_files();
        (files.iter().any(is_new), files.iter().all(is_new))
    }

    fn accept_secrets(&self, secrets: &NewSecrets) -> Result<()> {
        // It lists the old tokens too, so that `switch` need not change it together with their files.
        let accepted = self.read_text(Credentials::ACCEPTED_TOKENS_FILE).unwrap_or_default();
        let mut lines = BTreeSet::from_iter(accepted.lines().map(str::to_owned));
        for ((access, name), new_token) in TOKEN_FILES.iter().zip(&secrets.tokens) {
            lines.extend(
                [&self.read_text(name)?, new_token].map(|token| format!("{access} {token}")),
            );
        }
        let text = Credentials::format_accepted_tokens(lines.iter().map(String::as_str));
        self.write_text(Credentials::ACCEPTED_TOKENS_FILE, &text)?;
        let Some(NewAuthority { certificate, .. }) = &secrets.authority else { return Ok(()) };
        let trusted = self.read_text(Credentials::AUTHORITY_FILE)?;
        if trusted.contains(certificate.trim()) {
            return Ok(());
        }
        self.write_text(Credentials::AUTHORITY_FILE, &format!("{trusted}\n{certificate}"))
    }

    fn present_secrets(&self, secrets: &NewSecrets) -> Result<()> {
        secrets
            .list_presented_files()
            .iter()
            .try_for_each(|(name, text)| self.write_text(name, text))
    }

    fn remove_old_secrets(&self, secrets: &NewSecrets) -> Result<()> {
        // A copy of the directory would not carry a deletion.
        self.write_text(Credentials::ACCEPTED_TOKENS_FILE, "")?;
        if let Some(authority) = &secrets.authority {
            self.write_text(Credentials::AUTHORITY_FILE, &authority.certificate)?;
        }
        Ok(fs::remove_file(self.0.join(PENDING_FILE))?)
    }
}

/// Returns the hosts of the certificate in `pem_text`, such as a load balancer that `--hosts` once added.
fn list_certified_hosts(pem_text: &str) -> Result<BTreeSet<String>> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(pem_text.as_bytes())?;
    let certificate = pem.parse_x509()?;
    let names = certificate
        .subject_alternative_name()?
        .into_iter()
        .flat_map(|names| &names.value.general_names);
    let format_host = |name: &GeneralName<'_>| match *name {
        GeneralName::DNSName(host) => Some(host.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let address = <[u8; 4]>::try_from(bytes)
                .map(IpAddr::from)
                .or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
            address.ok().map(|address| address.to_string())
        }
        _ => None,
    };
    // No client can verify a name that is invalid.
    let normalize_host = |host: String| normalize_hosts([host.as_str()].into_iter()).ok();
    Ok(names.filter_map(format_host).filter_map(normalize_host).flatten().collect())
}

impl NewAuthority {
    fn list_missing_hosts(&self, hosts: &BTreeSet<String>) -> Result<BTreeSet<String>> {
        Ok(hosts - &list_certified_hosts(&self.node_certificate)?)
    }

    /// Issues `node_certificate` again, for `hosts` too.
    fn add_hosts(&mut self, config: &ClusterConfig, mut hosts: BTreeSet<String>) -> Result<()> {
        hosts.extend(list_certified_hosts(&self.node_certificate)?);
        let authority = create_authority(config, KeyPair::from_pem(&self.key)?)?;
        let node_key = KeyPair::from_pem(&self.node_key)?;
        self.node_certificate = issue_certificate(&hosts, &node_key, &authority)?.pem();
        Ok(())
    }
}

impl NewSecrets {
    /// Returns the name and the text of each file that `switch` replaces.
    fn list_presented_files(&self) -> Vec<(&'static str, &str)> {
        let tokens =
            TOKEN_FILES.iter().zip(&self.tokens).map(|((_, name), token)| (*name, &**token));
        let certificates = self.authority.iter().flat_map(|authority| {
            [
                (AUTHORITY_KEY_FILE, &*authority.key),
                (Credentials::CERTIFICATE_FILE, &authority.node_certificate),
                (Credentials::KEY_FILE, &authority.node_key),
            ]
        });
        tokens.chain(certificates).collect()
    }
}
