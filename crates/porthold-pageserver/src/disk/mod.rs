//! Reads of immutable files that control when the device is used, and what the kernel caches.
//! See `journal/design/stored-page-reads.md`.

mod aligned;
mod file;
mod miss_history;
mod reader;
mod ring;

pub(crate) use self::aligned::AlignedBuffer;
pub(crate) use self::file::ImmutableFile;
pub(crate) use self::reader::DiskReader;
