//! The versions that a build supports, and the preface in which a connection's ends exchange them.

use std::fmt;

use porthold_core::FileFormat;
use serde::{Deserialize, Serialize};

/// The versions of the protocols between nodes, embedded computes and commands that this build speaks.
/// Raise it with each incompatible change to a message. Versions 1 and 2 had no preface.
pub const PROTOCOL_VERSIONS: VersionRange = VersionRange { min: 7, max: 7 };
/// The versions of stored files that this build reads.
pub const FILE_VERSIONS: VersionRange = VersionRange { min: 1, max: FileFormat::NEWEST_VERSION };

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
    /// Returns the newest version that is in both ranges.
    pub fn find_common_version(self, other: Self) -> Option<u32> {
        Some(self.max.min(other.max)).filter(|&version| version >= self.min.max(other.min))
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
}

impl BuildVersions {
    /// Returns the versions of this build.
    pub fn get_current() -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            protocol_versions: PROTOCOL_VERSIONS,
            file_versions: FILE_VERSIONS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_choose_the_newest_common_version() {
        let ranges = || (1..5).flat_map(|min| (1..5).map(move |max| VersionRange { min, max }));
        for (own, peer) in ranges().flat_map(|own| ranges().map(move |peer| (own, peer))) {
            let expected =
                (own.min..=own.max).rfind(|version| (peer.min..=peer.max).contains(version));
            let received = VersionRange::decode_preface(peer.encode_preface()).unwrap();
            assert_eq!(own.find_common_version(received), expected, "{own} and {peer}");
        }
    }
}
