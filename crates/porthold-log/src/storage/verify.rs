//! Checks the files of a running node, which reads most of them only at start.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use porthold_core::{Error, Result};
use porthold_protocol::wire::{LogDiskCondition, LogManifest};

use super::frame::SEGMENT_FORMAT;
use super::load::load_frames;
use super::manifest::parse_manifest;
use super::{EntryTable, Position, Storage, describe_io, list_files, verify_commit_id_file};

impl Storage {
    /// Reads every file from the device. Fails if a restart would count the disk as lost. It blocks.
    pub fn verify_files(&self) -> Result<()> {
        let path = self.directory.locate_manifest();
        let stored = parse_manifest(&read_from_device(&path)?, self.directory.database)?;
        if stored.condition() != LogDiskCondition::Intact {
            return Err(Error::Corrupt(format!("the disk is {:?}", stored.condition())));
        }
        let snapshot = self.manifest.pin_snapshot(None);
        for file in list_files(&snapshot) {
            let bytes = read_from_device(&self.directory.locate_commit_ids(file))?;
            verify_commit_id_file(&self.directory, file, &bytes)?;
        }
        loop {
            let manifest = self.manifest.get_contents();
            let outcome = self.verify_segments(&manifest);
            // A truncation may have removed a segment before it was read.
            if outcome.is_ok()
                || manifest.start_position == self.manifest.get_contents().start_position
            {
                return outcome;
            }
        }
    }

    /// Checks that the segments hold every frame from the start of `manifest` that is synced.
    fn verify_segments(&self, manifest: &LogManifest) -> Result<()> {
        let (mut position, synced) =
            (Position(manifest.start_position), self.table.read().get_synced());
        let checkpoint =
            manifest.snapshot.as_ref().and_then(|snapshot| snapshot.checkpoint.clone());
        let mut table = EntryTable::new(checkpoint.unwrap_or_default(), position);
        while table.get_cursor() < synced {
            if position >= synced {
                let (segment, offset) =
                    (table.get_cursor().get_segment(), table.get_cursor().get_offset());
                return Err(Error::Corrupt(format!(
                    "no valid frame follows segment={segment} offset={offset}"
                )));
            }
            let bytes = read_from_device(&self.directory.locate_segment(position.get_segment()))?;
            SEGMENT_FORMAT.check_header(&bytes, self.directory.database)?;
            load_frames(&mut table, position, &bytes);
            position = Position::first_in(position.get_segment() + 1);
        }
        Ok(())
    }
}

fn read_from_device(path: &Path) -> Result<Vec<u8>> {
    let read_file = || {
        let (mut file, mut bytes) = (porthold_net::retry_open(|| File::open(path))?, Vec::new());
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        file.read_to_end(&mut bytes)?;
        io::Result::Ok(bytes)
    };
    read_file().map_err(describe_io("read", path))
}
