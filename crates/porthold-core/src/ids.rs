//! Identifiers and log positions.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_number {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        #[repr(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number! {
    /// A log position. A record's LSN is the byte offset of its end (invariant 1), and 0 is the
    /// empty log.
    Lsn
}
define_number! {
    /// A page number.
    PageId
}
define_number! {
    /// A writer's generation number. Opening a writer increments it and fences every earlier writer.
    Epoch
}

/// The random identity of one database history. Serialized as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DatabaseId(pub u128);

impl fmt::Display for DatabaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<DatabaseId> for String {
    fn from(id: DatabaseId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for DatabaseId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        u128::from_str_radix(&text, 16)
            .map(Self)
            .map_err(|_| format!("database id {text:?} is not a 128-bit hexadecimal number"))
    }
}

/// A collision-resistant 128-bit hash of the id that a client gave a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CommitId(pub [u8; 16]);

/// `count` consecutive pages, starting at `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRange {
    /// The lowest page of the range.
    pub first: PageId,
    /// The number of pages.
    pub count: u64,
}

impl PageRange {
    /// Returns whether `page` is in the range.
    pub fn contains(self, page: PageId) -> bool {
        page >= self.first && page.0 - self.first.0 < self.count
    }
}
