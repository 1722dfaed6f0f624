//! The final outcome of a commit id (invariant 13), and how long it is kept.

use bytes::{Buf, BufMut};

use crate::{CommitId, IdAgeSet, Lsn};

/// The minimum number of recent outcomes that a log service and a primary remember.
pub const REMEMBERED_COMMIT_IDS: usize = 4_000_000;
/// The number of outcomes of dated ids that a log service keeps for a search: 1,000 s at 30,000
/// commits a second.
pub const SEARCHABLE_DATED_IDS: usize = 30_000_000;
/// How far an id's time may be ahead of a clock and still count as the present.
const MAX_CLOCK_SKEW_SECONDS: u64 = 10;

/// What every attempt of an id says about the time of the first. Later times compare greater.
///
/// An id with an age can be forgotten, since a resend that is too old to check is then refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct IdAge(pub u32);

impl IdAge {
    /// The id is undated or dated in the future, so the log keeps its outcome for a day.
    pub const UNDATED: Self = Self(0);
    /// How releases 0.2.0 to 0.4.0 stored an undated id whose commit had `SINCE`.
    pub const SINCE: Self = Self(1);
    /// The id has only one attempt.
    pub const WITHOUT_RESEND: Self = Self(2);
    /// The id contains an LSN, which is below that of its record.
    pub const LSN: Self = Self(3);

    /// Returns the age of an id that contains its own time, unless that is out of range.
    pub fn from_unix_seconds(seconds: u64) -> Option<Self> {
        u32::try_from(seconds).ok().map(Self).filter(|age| age.has_time())
    }

    /// Returns whether this is a result of [`Self::from_unix_seconds`].
    pub fn has_time(self) -> bool {
        self > Self::LSN
    }

    /// Returns whether the id contains a time or an LSN, and so needs no budget.
    pub fn is_dated(self) -> bool {
        self >= Self::LSN
    }

    /// Returns whether the log keeps the outcome of such an id for 24 hours, within its budget.
    pub fn is_archived(self) -> bool {
        self <= Self::SINCE
    }

    /// Returns whether this is a time over 10 s after `unix_seconds`.
    pub fn is_ahead_of(self, unix_seconds: u64) -> bool {
        u64::from(self.0) > unix_seconds.saturating_add(MAX_CLOCK_SKEW_SECONDS)
    }
}

/// What a commit record says about its id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The hash of the client's id.
    pub id: CommitId,
    /// A hash of the client's operations, to detect an id reused for another commit.
    pub digest: u64,
    /// The id's age.
    pub age: IdAge,
    /// The index of the operation that conflicted, in which case the record changes no page.
    pub conflict: Option<u32>,
}

impl Outcome {
    /// Returns the outcome of an undated id that committed.
    pub fn new(id: CommitId, digest: u64) -> Self {
        Self { id, digest, ..Self::default() }
    }

    /// Returns `age` and `conflict` as one word, which is 0 for [`Self::new`].
    pub(crate) fn encode_extension(self) -> u64 {
        u64::from(self.age.0) | u64::from(self.conflict.map_or(0, |index| index + 1)) << 32
    }

    pub(crate) fn decode(id: CommitId, digest: u64, extension: u64) -> Self {
        let conflict = ((extension >> 32) as u32).checked_sub(1);
        Self { id, digest, age: IdAge(extension as u32), conflict }
    }
}

/// An outcome and the LSN of its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitIdEntry {
    /// The outcome.
    pub outcome: Outcome,
    /// The record's LSN.
    pub lsn: Lsn,
}

impl CommitIdEntry {
    /// The length of an encoded entry.
    pub const BYTES: usize = 40;

    /// Encodes the 16-byte id, `u64` digest, `u64` LSN, `u32` age and `u32` conflict plus 1 (or 0).
    #[inline]
    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut output = &mut bytes[..];
        output.put_slice(&self.outcome.id.0);
        for word in [self.outcome.digest, self.lsn.0, self.outcome.encode_extension()] {
            output.put_u64_le(word);
        }
        bytes
    }

    /// Decodes the result of [`Self::encode`].
    #[inline]
    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let (id, mut words) = bytes.split_first_chunk().expect("an entry starts with its id");
        let [digest, lsn, extension] = [(); 3].map(|()| words.get_u64_le());
        Self { outcome: Outcome::decode(CommitId(*id), digest, extension), lsn: Lsn(lsn) }
    }
}

/// Every outcome in `(after_lsn, through_lsn]`, oldest first.
///
/// In a backup, they follow the archived ones between the previous batch and `after_lsn`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommitIdBatch {
    /// The exclusive start of the interval.
    pub after_lsn: Lsn,
    /// The inclusive end of the interval.
    pub through_lsn: Lsn,
    /// The outcomes.
    pub entries: Vec<CommitIdEntry>,
    /// In a first batch that starts later than requested: the greatest age of all earlier outcomes.
    pub forgotten_age: IdAge,
    /// The times of those outcomes. If it is empty, as in a backup of version 2, every time through
    /// `forgotten_age` counts.
    pub forgotten_times: IdAgeSet,
}

impl CommitIdBatch {
    /// The most entries in a batch of a backup: 1.25 MiB.
    pub const MAX_EXPORTED_ENTRIES: usize = 32 << 10;

    pub(crate) fn has_forgotten_times(&self) -> bool {
        self.forgotten_times != IdAgeSet::default()
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64_le(self.after_lsn.0);
        output.put_u64_le(self.through_lsn.0);
        output.put_u32_le(self.forgotten_age.0);
        if self.has_forgotten_times() {
            self.forgotten_times.encode(output);
        }
        self.entries.iter().for_each(|entry| output.put_slice(&entry.encode()));
    }

    /// Returns `None` unless the entries are whole, ascend by LSN and end by `through_lsn`.
    pub(crate) fn decode(mut bytes: &[u8], has_forgotten_times: bool) -> Option<Self> {
        let after_lsn = Lsn(bytes.try_get_u64_le().ok()?);
        let through_lsn = Lsn(bytes.try_get_u64_le().ok()?);
        let forgotten_age = IdAge(bytes.try_get_u32_le().ok()?);
        let forgotten_times =
            if has_forgotten_times { IdAgeSet::decode(&mut bytes)? } else { IdAgeSet::default() };
        let (entries, []) = bytes.as_chunks() else { return None };
        let entries = Vec::from_iter(entries.iter().map(CommitIdEntry::decode));
        let is_ordered = entries.iter().map(|entry| entry.lsn).chain([through_lsn]).is_sorted();
        let batch = Self { after_lsn, through_lsn, entries, forgotten_age, forgotten_times };
        (is_ordered && after_lsn <= through_lsn).then_some(batch)
    }
}

/// The result of a search for an undated id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitIdSearch {
    /// The id's outcome, if it was found.
    pub entry: Option<CommitIdEntry>,
    /// The search covered every undated id of the last 24 hours at or below this LSN.
    pub through_lsn: Lsn,
}

/// The result of a search for a [dated](IdAge::is_dated) id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DatedIdSearch {
    /// The id's outcome, if it was found.
    pub entry: Option<CommitIdEntry>,
    /// The search covered every dated id in `(after_lsn, through_lsn]`.
    pub after_lsn: Lsn,
    /// The inclusive end of that interval.
    pub through_lsn: Lsn,
    /// The times of the ids at or below `after_lsn`.
    pub forgotten_times: IdAgeSet,
}
