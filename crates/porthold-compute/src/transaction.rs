//! A commit's input: its operations, their validation and their hashes.

use std::fmt::Arguments;

use bytes::{BufMut, Bytes};
use porthold_core::{
    CommitId, Error, IdAge, Lsn, LsnGaps, Outcome, PAGE_SIZE, PageId, PageRange, Result,
    create_uuid_v7, parse_lsn_id,
};
use smallvec::{SmallVec, smallvec};
use uuid::fmt::{Hyphenated, Urn};
use uuid::{Uuid, Variant, Version};
use xxhash_rust::xxh3::xxh3_64;

/// Starts the id of a [`Transaction::without_resend`].
const WITHOUT_RESEND_PREFIX: &[u8] = b"\0without-resend\0";

/// One atomic, serializable commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// A non-empty id with one final outcome, across restarts and failover: resending it returns
    /// the original LSN or conflict. Ids are compared as bytes, but a UUID's letter case is ignored.
    ///
    /// A UUIDv7 in hyphenated text, such as from [`create_commit_id`], carries its own age, and so
    /// does an id from [`format_lsn_id`](porthold_core::format_lsn_id). Such a commit fails with
    /// [`Error::Expired`] once it is too old to check. The log keeps the outcome of any other id for
    /// 24 hours, and refuses a new one with [`Error::IdBudgetFull`] if it has no space for it.
    pub id: Bytes,
    /// An LSN from before the first attempt. If every attempt passes it, a resend after the id's 24
    /// hours fails with [`Error::Expired`] instead of running again.
    ///
    /// An LSN past the log's end gives [`Error::Invalid`], and one that a restore has skipped gives
    /// [`Error::TooOld`].
    pub since: Option<Lsn>,
    /// At least one operation. Each sees the effect of the earlier ones.
    pub operations: Vec<Operation>,
}

/// One step of a [`Transaction`]. A change moves the page's LSN even if the bytes stay equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Stores bytes, without reading the page.
    Write {
        /// The changed page.
        page: PageId,
        /// The byte offset in the page.
        offset: usize,
        /// At least one byte.
        bytes: Bytes,
    },
    /// Adds to a little-endian `i64`. Overflow is a conflict.
    Add {
        /// The changed page.
        page: PageId,
        /// The byte offset in the page.
        offset: usize,
        /// The addend.
        delta: i64,
    },
    /// Changes every page of a range to zeros, at a cost independent of its length.
    Discard {
        /// At least one page.
        range: PageRange,
    },
    /// Conflicts unless the page holds `bytes` at `offset`.
    Check {
        /// The checked page.
        page: PageId,
        /// The byte offset in the page.
        offset: usize,
        /// At least one byte.
        bytes: Bytes,
    },
    /// Conflicts if a little-endian `i64` is below `minimum`.
    CheckMin {
        /// The checked page.
        page: PageId,
        /// The byte offset in the page.
        offset: usize,
        /// The lowest accepted value.
        minimum: i64,
    },
    /// Conflicts if another commit changed the page after `lsn`.
    CheckLsn {
        /// The checked page.
        page: PageId,
        /// The highest accepted page LSN. It is validated like [`Transaction::since`].
        lsn: Lsn,
    },
}

impl Operation {
    /// Returns the page that the operation names, or the first of its range.
    pub fn get_first_page(&self) -> PageId {
        match *self {
            Self::Discard { range } => range.first,
            Self::Write { page, .. }
            | Self::Add { page, .. }
            | Self::Check { page, .. }
            | Self::CheckMin { page, .. }
            | Self::CheckLsn { page, .. } => page,
        }
    }

    /// Returns the page, offset and length that the operation reads, if it reads any.
    pub(crate) fn get_read_span(&self) -> Option<(PageId, usize, usize)> {
        match *self {
            Self::Write { .. } | Self::Discard { .. } => None,
            Self::Add { page, offset, .. } | Self::CheckMin { page, offset, .. } => {
                Some((page, offset, size_of::<i64>()))
            }
            Self::Check { page, offset, ref bytes } => Some((page, offset, bytes.len())),
            // Any slice returns the page's LSN.
            Self::CheckLsn { page, .. } => Some((page, 0, 1)),
        }
    }

    fn validate(&self, page_count: u64) -> Result<(), String> {
        let (page, offset, length) = match *self {
            Self::Discard { range: PageRange { first, count } } => {
                return match first.0.checked_add(count) {
                    Some(end) if count > 0 && end <= page_count => Ok(()),
                    _ => Err(format!(
                        "page={first} count={count} is empty or ends past page_count={page_count}"
                    )),
                };
            }
            Self::Write { page, offset, ref bytes } => (page, offset, bytes.len()),
            _ => self.get_read_span().expect("every other operation reads"),
        };
        if page.0 >= page_count {
            Err(format!("page={page} is not below page_count={page_count}"))
        } else if length == 0 || offset.saturating_add(length) > PAGE_SIZE {
            Err(format!("offset={offset} length={length} is empty or ends past {PAGE_SIZE} bytes"))
        } else {
            Ok(())
        }
    }

    /// Returns a hash of the operation that is chained to `seed`. Digests are stored in the log,
    /// so this encoding must not change.
    fn compute_digest(&self, seed: u64) -> u64 {
        let (kind, page, first, second) = match *self {
            Self::Write { page, offset, ref bytes } => (1, page, offset as u64, xxh3_64(bytes)),
            Self::Add { page, offset, delta } => (2, page, offset as u64, delta as u64),
            Self::Discard { range } => (3, range.first, range.count, 0),
            Self::Check { page, offset, ref bytes } => (4, page, offset as u64, xxh3_64(bytes)),
            Self::CheckMin { page, offset, minimum } => (5, page, offset as u64, minimum as u64),
            Self::CheckLsn { page, lsn } => (6, page, lsn.0, 0),
        };
        let mut encoding = [0; 40];
        let mut output = &mut encoding[..];
        for word in [seed, kind, page.0, first, second] {
            output.put_u64_le(word);
        }
        xxh3_64(&encoding)
    }
}

impl Transaction {
    /// Creates a transaction with no `since`.
    pub fn new(id: impl Into<Bytes>, operations: Vec<Operation>) -> Self {
        Self { id: id.into(), since: None, operations }
    }

    /// Creates a transaction that its caller never resends, so its id never expires and takes no
    /// disk space. After [`Error::Unknown`], only a read tells whether it committed.
    pub fn without_resend(operations: Vec<Operation>) -> Self {
        Self::new([WITHOUT_RESEND_PREFIX, create_uuid_v7().as_bytes()].concat(), operations)
    }

    /// Returns whether `id` has the prefix that is reserved for [`Self::without_resend`].
    pub fn is_without_resend(&self) -> bool {
        self.id.starts_with(WITHOUT_RESEND_PREFIX)
    }
}

/// Returns a new id that carries the current time.
pub fn create_commit_id() -> Bytes {
    create_uuid_v7().hyphenated().to_string().into()
}

/// Returns the age of a UUIDv7. Only the hyphenated form counts, since 1 in 64 random or hashed ids
/// of 16 bytes or 32 digits has the same version bits.
fn parse_id_age(id: &[u8]) -> Option<IdAge> {
    let uuid = Uuid::try_parse_ascii(<&[u8; Hyphenated::LENGTH]>::try_from(id).ok()?).ok()?;
    let is_dated =
        uuid.get_version() == Some(Version::SortRand) && uuid.get_variant() == Variant::RFC4122;
    IdAge::from_unix_seconds(uuid.get_timestamp().filter(|_| is_dated)?.to_unix().0)
}

/// Returns the form of a transaction's `id` that the log stores: 128 bits of its BLAKE3 hash. The
/// text of a UUID is hashed in lower case.
pub fn hash_commit_id(id: &[u8]) -> CommitId {
    hash_bytes(normalize_uuid(id).as_deref().unwrap_or(id))
}

/// Returns `id` in lower case if it is a UUID: hyphenated, 32 digits, in braces or a URN.
fn normalize_uuid(id: &[u8]) -> Option<SmallVec<[u8; 64]>> {
    let mut text = (id.len() <= Urn::LENGTH).then(|| SmallVec::from_slice(id))?;
    text.make_ascii_lowercase();
    Uuid::try_parse_ascii(&text).is_ok().then_some(text)
}

/// Returns [`hash_commit_id`] of `id`, and [`CheckedTransaction::lookup_ids`].
fn hash_spellings(id: &[u8]) -> (CommitId, SmallVec<[CommitId; 2]>) {
    let exact_id = hash_bytes(id);
    let mut lookup_ids: SmallVec<_> = smallvec![exact_id];
    let Some(mut text) = normalize_uuid(id) else { return (exact_id, lookup_ids) };
    let mut add_spelling =
        |text: &[u8]| (text != id).then(|| hash_bytes(text)).inspect(|&hash| lookup_ids.push(hash));
    let stored_id = add_spelling(&text).unwrap_or(exact_id);
    text.make_ascii_uppercase();
    add_spelling(&text);
    (stored_id, lookup_ids)
}

fn hash_bytes(id: &[u8]) -> CommitId {
    CommitId(*blake3::hash(id).as_bytes().first_chunk().expect("BLAKE3 returns 32 bytes"))
}

/// A validated transaction with its hashes.
pub(crate) struct CheckedTransaction {
    /// The outcome if it commits.
    pub outcome: Outcome,
    /// The hashes that an earlier attempt may be stored under, in order of precedence. Formats 1 and
    /// 2 hashed a UUID as it was sent, so a UUID has its own spelling, lower case and upper case.
    pub lookup_ids: SmallVec<[CommitId; 2]>,
    /// The LSN that the id contains.
    pub id_lsn: Option<Lsn>,
    pub since: Option<Lsn>,
    pub operations: Vec<Operation>,
    /// The length of the operations' `bytes`.
    pub payload_bytes: usize,
}

impl CheckedTransaction {
    pub fn new(transaction: Transaction, page_count: u64) -> Result<Self> {
        let id_lsn = parse_lsn_id(&transaction.id)?;
        let age = if transaction.is_without_resend() {
            IdAge::WITHOUT_RESEND
        } else if id_lsn.is_some() {
            IdAge::LSN
        } else {
            parse_id_age(&transaction.id).unwrap_or(IdAge::UNDATED)
        };
        let Transaction { id, since, operations } = transaction;
        if id.is_empty() {
            return Err(Error::Invalid("the commit id is empty".into()));
        }
        if operations.is_empty() {
            return Err(Error::Invalid("the commit has no operations".into()));
        }
        let (mut digest, mut payload_bytes) = (0, 0);
        for (index, operation) in operations.iter().enumerate() {
            operation
                .validate(page_count)
                .map_err(|reason| Error::Invalid(format!("operation={index} {reason}")))?;
            digest = operation.compute_digest(digest);
            if let Operation::Write { bytes, .. } | Operation::Check { bytes, .. } = operation {
                payload_bytes += bytes.len();
            }
        }
        let (stored_id, lookup_ids) = hash_spellings(&id);
        let outcome = Outcome { age, ..Outcome::new(stored_id, digest) };
        Ok(Self { outcome, lookup_ids, id_lsn, since, operations, payload_bytes })
    }

    /// Returns about the length of its record, which has a header for the commit and for each change.
    pub fn estimate_record_bytes(&self) -> usize {
        40 + 20 * self.operations.len() + self.payload_bytes
    }

    /// Returns whether the log may hold an earlier attempt in its archive. That includes a
    /// UUIDv7 that was dated in the future then, or that format 1 stored.
    pub fn may_be_archived(&self) -> bool {
        self.outcome.age.is_archived() || self.outcome.age.has_time()
    }

    /// Checks that a log with `gaps` that ends at `end_lsn` has issued each LSN of the transaction
    /// (invariant 15). With any other, `since` would never expire and `CheckLsn` would always pass.
    pub fn check_lsns(&self, end_lsn: Lsn, gaps: &LsnGaps) -> Result<()> {
        let check_end = |name: Arguments<'_>, lsn| {
            if lsn <= end_lsn {
                return Ok(());
            }
            Err(Error::Invalid(format!(
                "{name}={lsn} is past the log's end_lsn={end_lsn}: pass an LSN from a reply"
            )))
        };
        if let Some(id_lsn) = self.id_lsn {
            check_end(format_args!("id_lsn"), id_lsn)?;
            gaps.check_restored(id_lsn)?;
        }
        if let Some(since) = self.since {
            check_end(format_args!("since"), since)?;
            gaps.check_restored(since)?;
        }
        for (index, operation) in self.operations.iter().enumerate() {
            if let Operation::CheckLsn { lsn, .. } = *operation {
                check_end(format_args!("operation={index} lsn"), lsn)?;
                gaps.check_readable(lsn)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lengths cover each of XXH3's code paths.
    #[test]
    fn computes_the_digests_that_existing_logs_hold() {
        let operations = [1, 4, 9, 17, 129, 241, 8192].map(|length| {
            let bytes = (0..length).map(|index| index as u8).collect();
            Operation::Write { page: PageId(7), offset: 0, bytes }
        });
        let transaction = CheckedTransaction::new(Transaction::new("id", operations.into()), 8);
        assert_eq!(transaction.unwrap().outcome.digest, 0x51FC37D60CF3702B);
    }

    /// The UUID is RFC 9562's example, of 2022-02-22 19:22:22 UTC.
    #[test]
    fn takes_an_age_only_from_a_hyphenated_uuid_v7() {
        for id in ["017f22e2-79b0-7cc3-98c4-dc0c0c07398f", "017F22E2-79B0-7CC3-98C4-DC0C0C07398F"] {
            assert_eq!(parse_id_age(id.as_bytes()), Some(IdAge(1_645_557_742)));
        }
        for id in [
            "017f22e279b07cc398c4dc0c0c07398f",
            "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-18c4-dc0c0c07398f",
            "f17f22e2-79b0-7cc3-98c4-dc0c0c07398f",
            "pay-017f22e2-79b0-7cc3-98c4-dc0c0c07398f",
        ] {
            assert_eq!(parse_id_age(id.as_bytes()), None, "{id}");
        }
    }
}
