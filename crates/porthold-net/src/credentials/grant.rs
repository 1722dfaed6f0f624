//! Ends the connections of a token that a node no longer accepts.
//!
//! Each accepted connection has one [`Grant`], which records the token of its highest access. A peer that
//! presents another token of that access replaces it, and so keeps its connection through a rotation.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use subtle::ConstantTimeEq;

use super::{Access, Credentials};

/// The token by which one accepted connection has access. Clones share it.
#[derive(Clone, Default)]
pub struct Grant(Arc<GrantState>);

#[derive(Default)]
struct GrantState {
    token: Mutex<Option<(Access, Box<[u8]>)>>,
    is_revoked: AtomicBool,
    waker: AtomicWaker,
}

impl std::fmt::Debug for Grant {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Grant").finish_non_exhaustive()
    }
}

impl Grant {
    /// Returns whether the connection must close. That is final.
    pub fn is_revoked(&self) -> bool {
        self.0.is_revoked.load(Acquire)
    }

    /// Is ready once [`Self::is_revoked`]. One waker is kept.
    pub(crate) fn poll_revocation(&self, context: &mut Context<'_>) -> Poll<()> {
        self.0.waker.register(context.waker());
        if self.is_revoked() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Returns whether the grant has `token`, or one with more than its `access`.
    fn covers_token(&self, access: Access, token: &[u8]) -> bool {
        self.0.token.lock().as_ref().is_some_and(|(known_access, known_token)| {
            *known_access > access || *known_access == access && known_token.ct_eq(token).into()
        })
    }
}

/// The grants of a node's connections. A client never locks it, since it may fork.
#[derive(Default)]
pub(super) struct GrantTable {
    /// Locked before a grant's token.
    grants: Mutex<Vec<Weak<GrantState>>>,
    revocation_count: AtomicU64,
}

impl GrantTable {
    /// Revokes each grant whose token has lost its access, according to `find_access`.
    pub(super) fn revoke_grants(&self, find_access: impl Fn(&[u8]) -> Option<Access>) {
        let mut connection_count = 0;
        self.grants.lock().retain(|grant| {
            let Some(grant) = grant.upgrade() else { return false };
            let token = grant.token.lock();
            if token.as_ref().is_none_or(|(access, token)| find_access(token) >= Some(*access)) {
                return true;
            }
            grant.is_revoked.store(true, Release);
            grant.waker.wake();
            connection_count += 1;
            false
        });
        self.revocation_count.fetch_add(1, Release);
        tracing::info!(connection_count, "closing the connections of revoked tokens");
    }
}

impl Credentials {
    /// As [`Self::authenticate`], for a connection that keeps its access until `grant` is revoked.
    pub fn authenticate_connection(&self, token: Option<&[u8]>, grant: &Grant) -> Option<Access> {
        let access = self.authenticate(token)?;
        let (Some(store), Some(token)) = (&self.store, token) else { return Some(access) };
        if grant.covers_token(access, token) {
            return Some(access);
        }
        let mut grants = store.grants.grants.lock();
        // A reload since the first check has not seen this grant's new token.
        let access = self.authenticate(Some(token))?;
        if !grant.covers_token(access, token)
            && grant.0.token.lock().replace((access, token.into())).is_none()
        {
            if grants.len() == grants.capacity() {
                grants.retain(|grant| grant.strong_count() > 0);
                // It keeps the cost of these scans linear.
                let open_count = grants.len();
                grants.reserve(open_count);
            }
            grants.push(Arc::downgrade(&grant.0));
        }
        Some(access)
    }

    /// Returns the number of reloads that have revoked a token. It rises after the grants have changed.
    pub fn count_revocations(&self) -> u64 {
        self.store.as_ref().map_or(0, |store| store.grants.revocation_count.load(Acquire))
    }
}
