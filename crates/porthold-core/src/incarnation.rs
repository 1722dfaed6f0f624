//! The identity of a restored copy (invariant 17).

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Error, Result};

const RANDOM_BITS: u32 = 48;
const RANDOM_MASK: u64 = (1 << RANDOM_BITS) - 1;

/// Distinguishes a restored copy of a database from its original, and from other copies.
///
/// The high 16 bits are a restore count, and the rest is random. The text is `COUNT-RANDOM`, as in
/// `2-09f3a0c5d12a`. A database that was never restored has the default, whose text is `0`.
///
/// The order is partial: two incarnations with equal counts are of independent restores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Incarnation(pub u64);

impl Incarnation {
    fn get_restore_count(self) -> u64 {
        self.0 >> RANDOM_BITS
    }

    /// Returns whether `self` is later than `other`, or of an independent restore.
    pub fn is_foreign_to(self, other: Self) -> bool {
        self.partial_cmp(&other).is_none_or(Ordering::is_gt)
    }

    /// Returns an incarnation that is later than both `self` and `other`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] after 65,535 restores.
    pub fn create_successor(self, other: Self, random: u64) -> Result<Self> {
        let restore_count = self.get_restore_count().max(other.get_restore_count()) + 1;
        if restore_count > u64::from(u16::MAX) {
            return Err(Error::Invalid(format!(
                "restore_count={restore_count} exceeds {}: export the database, and import it",
                u16::MAX
            )));
        }
        Ok(Self(restore_count << RANDOM_BITS | random & RANDOM_MASK))
    }
}

impl PartialOrd for Incarnation {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match self.get_restore_count().cmp(&other.get_restore_count()) {
            Ordering::Equal if self != other => None,
            ordering => Some(ordering),
        }
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 == 0 {
            return formatter.write_str("0");
        }
        write!(formatter, "{}-{:012x}", self.get_restore_count(), self.0 & RANDOM_MASK)
    }
}

impl From<Incarnation> for String {
    fn from(incarnation: Incarnation) -> Self {
        incarnation.to_string()
    }
}

impl TryFrom<String> for Incarnation {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_text = || {
            let (count, random) = text.split_once('-').unwrap_or((&text, "0"));
            let restore_count = u64::from(count.parse::<u16>().ok()?);
            let random = u64::from_str_radix(random, 16).ok()?;
            Some(Self(restore_count << RANDOM_BITS | random))
        };
        parse_text().filter(|incarnation| incarnation.to_string() == text).ok_or_else(|| {
            format!("incarnation {text:?} is not a number, a hyphen and 12 hexadecimal digits")
        })
    }
}

/// One incarnation of one database: what a caller expects of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DatabaseIdentity {
    /// The id that every copy of the database has.
    pub database: DatabaseId,
    /// The copy.
    pub incarnation: Incarnation,
}

impl fmt::Display for DatabaseIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "database={} incarnation={}", self.database, self.incarnation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_successors_but_not_independent_restores() {
        let initial = Incarnation::default();
        let first = initial.create_successor(initial, u64::MAX).unwrap();
        let independent = initial.create_successor(initial, 1).unwrap();
        let second = initial.create_successor(first, 0).unwrap();
        assert!(initial < first && first < second && independent < second);
        assert_eq!(first.partial_cmp(&independent), None);
        assert!(first.is_foreign_to(initial) && first.is_foreign_to(independent));
        assert!(!first.is_foreign_to(first) && !first.is_foreign_to(second));
        assert!(Incarnation(u64::MAX).create_successor(initial, 0).is_err());
    }

    #[test]
    fn parses_only_its_own_text() {
        for text in ["0", "1-000000000000", "65535-09f3a0c5d12a"] {
            assert_eq!(Incarnation::try_from(text.to_owned()).unwrap().to_string(), text);
        }
        for text in ["", "1", "1-9f3a0c5d12a", "1-109f3a0c5d12a", "65536-09f3a0c5d12a", "-1"] {
            assert!(Incarnation::try_from(text.to_owned()).is_err(), "text={text:?}");
        }
    }
}
