//! Keeps outcomes past the truncation of their records: the most recent ones of any id, in log
//! order, and for searches a day of undated ones and 30 million dated ones, sorted.
//! See `journal/design/commit-ids.md`.

mod archive;
mod budget;
mod dated;
mod recorder;
mod rollback;
mod search;

pub(crate) use self::recorder::{Recorder, collect_forgotten_times, find_saved_age};
pub(crate) use self::rollback::{remove_outcomes_after, remove_outcomes_in_gaps};
pub(crate) use self::search::{ArchiveIndex, search_commit_ids};
