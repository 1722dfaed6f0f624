//! The versions that a build supports, and the preface in which a connection's ends exchange them.
//!
//! A release speaks its predecessor's newest version too, and uses its own only once the operator has
//! finalized the upgrade. `docs/architecture.md` has the rules for a change of a message or a file.

use std::fmt;
use std::sync::atomic::{AtomicU32, Ordering};

use porthold_core::FileFormat;
use serde::{Deserialize, Serialize};

/// The versions of the protocols between nodes, embedded computes and commands that this build speaks.
/// Raise `max` with the first change of a message or a file format after a release, and `min` to the last
/// release's `max`. Versions 1 and 2 had no preface.
pub const PROTOCOL_VERSIONS: VersionRange = VersionRange { min: 7, max: 8 };
/// The versions of stored files that this build reads.
pub const FILE_VERSIONS: VersionRange = VersionRange { min: 1, max: FileFormat::NEWEST_VERSION };

static CLUSTER_VERSION: AtomicU32 = AtomicU32::new(PROTOCOL_VERSIONS.min);

/// Returns the newest version that every node is known to speak. A node writes no file or log record of a later one.
pub fn get_cluster_version() -> u32 {
    CLUSTER_VERSION.load(Ordering::Acquire)
}

/// Raises this process's cluster version. Only a node does, once that is durable.
///
/// # Panics
///
/// If this build does not speak `version`.
pub fn raise_cluster_version(version: u32) {
    assert!(
        version <= PROTOCOL_VERSIONS.max,
        "cluster_version={version} exceeds {PROTOCOL_VERSIONS}"
    );
    CLUSTER_VERSION.fetch_max(version, Ordering::Release);
}

/// Returns the versions that this process offers on a new connection.
pub fn get_offered_versions() -> VersionRange {
    VersionRange { min: get_cluster_version(), ..PROTOCOL_VERSIONS }
}

/// The first bytes of a preface. Neither HTTP, TLS nor an earlier version starts with 0xff.
pub const PREFACE_MAGIC: [u8; 4] = *b"\xffPHD";

/// [`PREFACE_MAGIC`], `min` and `max`, little-endian. No version may change this layout.
pub type Preface = [[u8; 4]; 3];

/// Consecutive versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The oldest version.
    pub min: u32,
    /// The newest version.
    pub max: u32,
}

impl VersionRange {
    /// Returns the oldest version that is in both ranges, so that only a finalized node raises a connection's.
    pub fn find_common_version(self, other: Self) -> Option<u32> {
        Some(self.min.max(other.min)).filter(|&version| version <= self.max.min(other.max))
    }

    /// Returns the preface that offers these versions.
    pub fn encode_preface(self) -> Preface {
        [PREFACE_MAGIC, self.min.to_le_bytes(), self.max.to_le_bytes()]
    }

    /// Returns the versions that a preface offers, or `None` if it lacks [`PREFACE_MAGIC`].
    pub fn decode_preface([magic, min, max]: Preface) -> Option<Self> {
        let (min, max) = (u32::from_le_bytes(min), u32::from_le_bytes(max));
        (magic == PREFACE_MAGIC).then_some(Self { min, max })
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.min, self.max)
    }
}

/// What identifies a build to an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildVersions {
    /// The release number.
    pub version: String,
    /// Its [`PROTOCOL_VERSIONS`].
    pub protocol_versions: VersionRange,
    /// Its [`FILE_VERSIONS`].
    pub file_versions: VersionRange,
    /// The process's [cluster version](get_cluster_version).
    pub cluster_version: u32,
}

impl BuildVersions {
    /// Returns the versions of this build.
    pub fn get_current() -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            protocol_versions: PROTOCOL_VERSIONS,
            file_versions: FILE_VERSIONS,
            cluster_version: get_cluster_version(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_choose_the_oldest_common_version() {
        let ranges = || (1..5).flat_map(|min| (1..5).map(move |max| VersionRange { min, max }));
        for (own, peer) in ranges().flat_map(|own| ranges().map(move |peer| (own, peer))) {
            let expected =
                (own.min..=own.max).find(|version| (peer.min..=peer.max).contains(version));
            let received = VersionRange::decode_preface(peer.encode_preface()).unwrap();
            assert_eq!(own.find_common_version(received), expected, "{own} and {peer}");
        }
    }
}
