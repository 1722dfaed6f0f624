//! Keeps a process's secrets equal to its files. See `journal/design/credential-rotation.md`.
//!
//! A client's takes no lock, because an attached reader may fork.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, Guard};
use porthold_core::Result;

use super::Access;
use super::grant::GrantTable;
use super::secrets::{Files, Location, Secrets};

/// How long a process may use files that have been replaced.
pub const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A node uses changed files once they have stayed the same for this long. A part of a handwritten
/// `accepted.tokens`, or of `ca.crt`, is valid, and would revoke secrets that are in use.
const SETTLE_DELAY: Duration = Duration::from_millis(250);

pub(super) struct SecretStore {
    pub location: Location,
    current: ArcSwap<Secrets>,
    created_at: Instant,
    /// When the last reload began, since `created_at`.
    reloaded_at_ms: AtomicU64,
    pub has_reload_failed: AtomicBool,
    pub grants: GrantTable,
}

impl SecretStore {
    pub(super) fn open(location: Location) -> Result<Self> {
        let created_at = Instant::now();
        let current = ArcSwap::from_pointee(location.parse_files(location.read_files()?)?);
        Ok(Self {
            location,
            current,
            created_at,
            reloaded_at_ms: 0.into(),
            has_reload_failed: false.into(),
            grants: GrantTable::default(),
        })
    }

    /// A client has no thread of its own, so it reads its files here if that is due. A node never does.
    pub(super) fn get_secrets(&self) -> Guard<Arc<Secrets>> {
        if self.location.node_hosts.is_none()
            && self.read_clock_ms()
                >= self.reloaded_at_ms.load(Acquire) + RELOAD_INTERVAL.as_millis() as u64
        {
            let _ = self.reload_files();
        }
        self.current.load()
    }

    /// After an error, as in the middle of a copy of the files, the previous secrets stay in use.
    pub(super) fn reload_files(&self) -> Result<()> {
        let (started_at_ms, directory) = (self.read_clock_ms(), self.location.directory.display());
        let result = self.read_settled_files().and_then(|files| {
            if files != self.current.load().files {
                let secrets = self.location.parse_files(files)?;
                self.location.check_truncation(&self.current.load(), &secrets)?;
                let is_revoked = |(access, token): &(Access, String)| {
                    secrets.find_access(token.as_bytes()) < Some(*access)
                };
                let has_revoked_token = self.current.load().tokens.iter().any(is_revoked);
                self.current.store(secrets.into());
                tracing::info!(%directory, "loaded new credentials");
                if has_revoked_token && self.location.node_hosts.is_some() {
                    self.grants.revoke_grants(|token| self.current.load().find_access(token));
                }
            }
            Ok(())
        });
        // Until here other threads reload too, so that none presents a token from long ago.
        self.reloaded_at_ms.store(started_at_ms, Release);
        if !self.has_reload_failed.swap(result.is_err(), Relaxed)
            && let Err(error) = &result
        {
            tracing::warn!(%error, "keeping the previous credentials");
        }
        result
    }

    /// A client does not wait: each of its files is invalid when empty.
    fn read_settled_files(&self) -> Result<Files> {
        let mut previous_files = self.current.load().files.clone();
        loop {
            let files = self.location.read_files()?;
            if files == previous_files || self.location.node_hosts.is_none() {
                return Ok(files);
            }
            previous_files = files;
            std::thread::sleep(SETTLE_DELAY);
        }
    }

    fn read_clock_ms(&self) -> u64 {
        self.created_at.elapsed().as_millis() as u64
    }
}
