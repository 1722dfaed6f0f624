//! The contents of a credentials directory at one time.

use std::collections::BTreeMap;
use std::fmt;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use porthold_core::{Error, Result};
use rustls::{ClientConfig, ServerConfig};
use subtle::ConstantTimeEq;

use super::certificates::{Certificates, ParseResult, build_connector};
use super::tokens::{parse_accepted_tokens, parse_token_file};
use super::{Access, Credentials};

/// Where a process finds its credentials, and which of them it needs.
pub(super) struct Location {
    pub directory: PathBuf,
    pub uses_tls: bool,
    /// For a node, the hosts that its certificate must name.
    pub node_hosts: Option<Vec<String>>,
}

/// The bytes of each file that exists, by its name.
pub(super) type Files = BTreeMap<&'static str, Vec<u8>>;

#[derive(Default)]
pub(super) struct Secrets {
    pub files: Files,
    /// The first is the one that the process presents.
    pub tokens: Vec<(Access, String)>,
    pub connector: Option<Arc<ClientConfig>>,
    pub acceptor: Option<Arc<ServerConfig>>,
    /// Of a node's certificate files, in seconds since 1970.
    pub expiries: Vec<(&'static str, i64)>,
}

impl Secrets {
    pub(super) fn find_access(&self, token: &[u8]) -> Option<Access> {
        let matched = self.tokens.iter().find(|(_, known)| known.as_bytes().ct_eq(token).into());
        matched.map(|(access, _)| *access)
    }
}

impl Location {
    pub(super) fn read_files(&self) -> Result<Files> {
        let is_node = self.node_hosts.is_some();
        let mut files = Files::new();
        for (name, is_needed) in [
            (Credentials::READ_WRITE_TOKEN_FILE, true),
            (Credentials::READ_ONLY_TOKEN_FILE, true),
            (Credentials::ACCEPTED_TOKENS_FILE, is_node),
            (Credentials::AUTHORITY_FILE, self.uses_tls),
            (Credentials::CERTIFICATE_FILE, self.uses_tls && is_node),
            (Credentials::KEY_FILE, self.uses_tls && is_node),
        ] {
            match is_needed.then(|| std::fs::read(self.directory.join(name))) {
                Some(Ok(bytes)) => _ = files.insert(name, bytes),
                Some(Err(error)) if error.kind() != ErrorKind::NotFound => {
                    return Err(describe_file_error(&self.directory.join(name), error));
                }
                _ => {}
            }
        }
        Ok(files)
    }

    pub(super) fn parse_files(&self, files: Files) -> Result<Secrets> {
        let mut secrets = Secrets { tokens: self.parse_tokens(&files)?, ..Secrets::default() };
        if self.uses_tls {
            let (authorities, roots) =
                self.parse_file(&files, Credentials::AUTHORITY_FILE, |pem| {
                    let authorities = Certificates::parse(pem)?;
                    let roots = authorities.build_roots()?;
                    secrets.connector = Some(build_connector(roots.clone())?);
                    Ok((authorities, roots))
                })?;
            if let Some(hosts) = &self.node_hosts {
                let name = Credentials::AUTHORITY_FILE;
                secrets
                    .expiries
                    .push((name, self.parse_file(&files, name, |_| authorities.find_expiry())?));
                let name = Credentials::CERTIFICATE_FILE;
                let chain = self.parse_file(&files, name, |pem| {
                    let chain = Certificates::parse(pem)?;
                    hosts.iter().try_for_each(|host| chain.verify_chain(roots.clone(), host))?;
                    secrets.expiries.push((name, chain.find_expiry()?));
                    Ok(chain)
                })?;
                secrets.acceptor =
                    Some(self.parse_file(&files, Credentials::KEY_FILE, |pem| {
                        chain.build_acceptor(pem)
                    })?);
            }
        }
        Ok(Secrets { files, ..secrets })
    }

    /// A node needs both tokens, and a client either.
    fn parse_tokens(&self, files: &Files) -> Result<Vec<(Access, String)>> {
        let mut tokens = Vec::new();
        for (access, name) in [
            (Access::ReadWrite, Credentials::READ_WRITE_TOKEN_FILE),
            (Access::ReadOnly, Credentials::READ_ONLY_TOKEN_FILE),
        ] {
            let is_last_option = access == Access::ReadOnly && tokens.is_empty();
            if self.node_hosts.is_some() || is_last_option || files.contains_key(name) {
                tokens.push((access, self.parse_file(files, name, parse_token_file)?));
            }
        }
        let name = Credentials::ACCEPTED_TOKENS_FILE;
        if files.contains_key(name) {
            tokens.extend(self.parse_file(files, name, parse_accepted_tokens)?);
        }
        let has_other_access = |(access, token): &(Access, String)| {
            tokens.iter().any(|(other_access, other)| other == token && other_access != access)
        };
        if tokens.iter().any(has_other_access) {
            return Err(describe_file_error(&self.directory, "the two tokens are equal"));
        }
        Ok(tokens)
    }

    /// Refuses a new token that is the start of one in `previous`. An operator's token has no
    /// known length, so only this shows that its file is truncated.
    pub(super) fn check_truncation(&self, previous: &Secrets, current: &Secrets) -> Result<()> {
        for (_, token) in &current.tokens {
            let is_continuation =
                |(_, other): &(Access, String)| other != token && other.starts_with(token);
            let is_new = previous.tokens.iter().all(|(_, other)| other != token);
            if is_new && previous.tokens.iter().any(is_continuation) {
                let text = format!("a token is truncated to length={}", token.len());
                return Err(describe_file_error(&self.directory, text));
            }
        }
        Ok(())
    }

    fn parse_file<T>(
        &self,
        files: &Files,
        name: &str,
        parse: impl FnOnce(&[u8]) -> ParseResult<T>,
    ) -> Result<T> {
        let bytes = files.get(name).ok_or_else(|| "the file does not exist".into());
        bytes
            .and_then(|bytes| parse(bytes))
            .map_err(|error| describe_file_error(&self.directory.join(name), error))
    }
}

fn describe_file_error(path: &Path, error: impl fmt::Display) -> Error {
    Error::Invalid(format!(
        "cannot load {}: {error}; `porthold credentials` creates a cluster's credentials",
        path.display()
    ))
}
