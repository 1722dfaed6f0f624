//! Backups, and imports of raw pages. See `journal/design/backup-format.md`.

mod difference;
mod export;
mod format;
mod id_expiry;
mod import;
mod listing;
mod pin;
mod restore;

pub use export::ExportSummary;
pub use format::Manifest;
pub use import::ImportFile;

/// The progress of an export or an import, in file bytes or pages.
#[derive(Clone, Copy, Debug)]
pub struct TransferProgress {
    /// The work done.
    pub done: u64,
    /// All the work. An export revises this estimate as it goes.
    pub total: u64,
}
