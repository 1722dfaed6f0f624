//! The file that names the incarnation whose log last confirmed a directory's runs (invariant 17).
//!
//! It only tells the log whether the runs are evidence of lost records. Whether the node uses them
//! depends on their epochs alone, so the file never causes a run to be changed or removed.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use porthold_core::{DatabaseId, DatabaseIdentity, FileFormat, Incarnation};

const FILE_NAME: &str = "incarnation";
/// The body is the `u64` incarnation.
const FILE_FORMAT: FileFormat = FileFormat { magic: *b"PHPGINCA", version: 1 };

/// Returns `None` if the file is damaged or missing, as in a directory from before 0.5.0.
pub(crate) fn read_incarnation(directory: &Path, database: DatabaseId) -> Option<Incarnation> {
    let bytes = fs::read(directory.join(FILE_NAME)).ok()?;
    let body = FILE_FORMAT.decode_file(&bytes, database).ok()?;
    Some(Incarnation(u64::from_le_bytes(body.try_into().ok()?)))
}

/// Overwrites the file. Its name becomes durable with that of the next run.
pub(crate) fn write_incarnation(directory: &Path, identity: DatabaseIdentity) -> io::Result<()> {
    let bytes = FILE_FORMAT.encode_file(identity.database, &identity.incarnation.0.to_le_bytes());
    let mut file = File::create(directory.join(FILE_NAME))?;
    file.write_all(&bytes)?;
    file.sync_data()
}
