//! The thread that writes segments. Whatever queues up during one fdatasync shares the next.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use porthold_core::{Error, Result};
use porthold_net::retry_open;
use porthold_protocol::wire::{LogDiskCondition, LogRestore};
use tokio::sync::watch;

use super::directory::describe_io;
use super::frame::{Frame, SEGMENT_FORMAT};
use super::read::SegmentFile;
use super::synced_marker::SyncedMarker;
use super::{PinnedSnapshot, Position, Storage};
use crate::shared::Shared;

/// A larger payload is written from its own buffer.
const MAX_COPIED_BYTES: usize = 128 << 10;

/// Changes that become durable in the order of the fields.
#[derive(Debug, Default)]
pub(crate) struct WriteRequest {
    /// The term and the vote.
    pub vote: Option<(u64, u64)>,
    /// The start id of this process, whose recovery has made the disk intact.
    pub recovered_start_id: Option<u64>,
    /// With `recovered_start_id` or `snapshot`, the last marked restore of their history.
    pub restore: Option<LogRestore>,
    /// A snapshot whose files are on this disk, and the position of the frames after it.
    pub snapshot: Option<(PinnedSnapshot, Position)>,
    pub frames: Vec<Frame>,
}

/// The sending side of the thread, which ends when this is dropped.
pub(crate) struct DiskWriter {
    /// The owner bounds the bytes in this queue.
    requests: mpsc::Sender<WriteRequest>,
    submitted_count: u64,
    completed_count: watch::Receiver<u64>,
}

impl DiskWriter {
    /// Starts the thread, which first removes whatever follows the loaded frames.
    pub fn start(shared: &Arc<Shared>) -> Self {
        let (requests, receiver) = mpsc::channel::<WriteRequest>();
        let (completions, completed_count) = watch::channel(0);
        shared.spawn_thread("log-writer", move |shared, storage| {
            let mut output = SegmentOutput::open(storage)?;
            while let Ok(first) = receiver.recv() {
                let requests: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
                shared.sync_timer.measure_write(|| {
                    requests.iter().try_for_each(|request| output.write_request(request))?;
                    output.sync()
                })?;
                let evicted =
                    storage.table.write().mark_synced(output.end, shared.options.tail_bytes);
                completions.send_modify(|count| *count += requests.len() as u64);
                drop(evicted);
            }
            Ok(())
        });
        Self { requests, submitted_count: 0, completed_count }
    }

    /// Queues `request` and returns its number, from 1.
    pub fn submit(&mut self, request: WriteRequest) -> u64 {
        self.requests.send(request).ok();
        self.submitted_count += 1;
        self.submitted_count
    }

    /// Waits until request `number` is durable, and returns the last one that is. Cancel safe.
    pub async fn wait_until_durable(&mut self, number: u64) -> Result<u64> {
        let completed = self.completed_count.wait_for(|count| *count >= number).await;
        completed.map(|count| *count).map_err(|_| Error::Unavailable("the disk failed".into()))
    }
}

struct SegmentOutput<'a> {
    storage: &'a Storage,
    marker: SyncedMarker<'a>,
    /// The segment of `end`, unless it has not been created.
    file: Option<Arc<File>>,
    /// The end of the last frame. The bytes that are not yet synced end there.
    end: Position,
    /// Those bytes, without `large_payloads`.
    buffer: Vec<u8>,
    /// Each with the length of `buffer` that precedes it.
    large_payloads: Vec<(usize, Bytes)>,
}

impl<'a> SegmentOutput<'a> {
    fn open(storage: &'a Storage) -> Result<Self> {
        // The table's cursor may already be past frames that are queued for this thread.
        let (directory, end) = (&storage.directory, storage.table.read().get_synced());
        let path = directory.locate_segment(end.get_segment());
        let open_last = || retry_open(|| OpenOptions::new().read(true).write(true).open(&path));
        let has_frames = end > Position::first_in(end.get_segment());
        let file = has_frames.then(open_last).transpose().map_err(describe_io("open", &path))?;
        // A killed process leaves frames that were loaded from the kernel's cache but not synced.
        file.iter().try_for_each(File::sync_data).map_err(describe_io("fsync", &path))?;
        // The manifest records any loss before the evidence of it is removed.
        storage.manifest.update(|_| Ok(()))?;
        let marker = SyncedMarker::create(directory, end)?;
        if let Some(file) = &file {
            let truncate_file = || file.set_len(end.get_offset()).and_then(|()| file.sync_all());
            let truncated = directory.space_wait.retry_write(truncate_file);
            truncated.map_err(describe_io("truncate", &path))?;
        }
        for segment in directory.list_segments()? {
            if Position::first_in(segment) >= end {
                directory.remove_file(&directory.locate_segment(segment))?;
            }
        }
        let start = Position(storage.manifest.get_contents().start_position);
        directory.remove_segments_before(start, || true)?;
        storage.manifest.remove_obsolete_files()?;
        directory.sync()?;
        let file = file.map(Arc::new);
        Ok(Self { storage, marker, file, end, buffer: Vec::new(), large_payloads: Vec::new() })
    }

    fn write_request(&mut self, request: &WriteRequest) -> Result<()> {
        if request.vote.is_some()
            || request.recovered_start_id.is_some()
            || request.snapshot.is_some()
        {
            self.sync()?;
            self.update_manifest(request)?;
            self.update_restart_record()?;
        }
        if let Some((_, start)) = request.snapshot {
            let closed_files = self.storage.table.write().release_segments_before(start);
            drop(closed_files);
        }
        for frame in &request.frames {
            if self.file.is_none() || frame.position != self.end {
                self.start_segment(frame.position)?;
            }
            let buffered_bytes = self.buffer.len();
            frame.encode_prefix(&mut self.buffer);
            self.end.0 += (self.buffer.len() - buffered_bytes) as u64;
            let payload = &frame.entry.data;
            if payload.len() <= MAX_COPIED_BYTES {
                self.buffer.extend_from_slice(payload);
            } else {
                self.large_payloads.push((self.buffer.len(), payload.clone()));
            }
            self.end.0 += payload.len() as u64;
        }
        Ok(())
    }

    fn update_manifest(&self, request: &WriteRequest) -> Result<()> {
        let committed_lsn = self.storage.table.read().get_committed().end_lsn;
        self.storage.manifest.update(|manifest| {
            (manifest.term, manifest.vote) = request.vote.unwrap_or((manifest.term, manifest.vote));
            if let Some(start_id) = request.recovered_start_id {
                manifest.set_condition(LogDiskCondition::Intact);
                manifest.start_id = start_id;
                // Every entry is durable by now.
                manifest.committed_lsn = manifest.committed_lsn.max(committed_lsn);
            }
            manifest.restore = request.restore.clone().or(manifest.restore.take());
            manifest.synced_position = self.end.0;
            if let Some((snapshot, start)) = &request.snapshot {
                (manifest.snapshot, manifest.start_position) =
                    (Some((**snapshot).clone()), start.0);
            }
            Ok(())
        })
    }

    /// Starts the segment of `position`, in the spare file if one is ready.
    fn start_segment(&mut self, position: Position) -> Result<()> {
        assert_eq!(position, Position::first_in(position.get_segment()), "frames leave no gap");
        // Loading relies on every earlier segment being complete.
        self.sync()?;
        let directory = &self.storage.directory;
        let path = directory.locate_segment(position.get_segment());
        let open_file = || {
            match fs::rename(directory.locate_spare_segment(), &path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                outcome => outcome?,
            }
            OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path)
        };
        let file = directory.space_wait.retry_write(|| retry_open(open_file));
        let file = Arc::new(file.map_err(describe_io("create", &path))?);
        directory.sync()?;
        let segment = SegmentFile::new(file.clone());
        self.storage.table.write().add_segment(position.get_segment(), segment);
        self.buffer.extend_from_slice(&SEGMENT_FORMAT.encode_header(directory.database));
        (self.file, self.end) = (Some(file), position);
        Ok(())
    }

    /// Writes every byte that is not yet synced.
    fn write_unsynced_bytes(&self, file: &File) -> io::Result<()> {
        let payload_bytes: usize = self.large_payloads.iter().map(|(_, bytes)| bytes.len()).sum();
        let mut offset = self.end.get_offset() - (self.buffer.len() + payload_bytes) as u64;
        let mut write_part = |bytes: &[u8]| {
            let outcome = file.write_all_at(bytes, offset);
            offset += bytes.len() as u64;
            outcome
        };
        let mut written_length = 0;
        for (length, payload) in &self.large_payloads {
            write_part(&self.buffer[written_length..*length])?;
            write_part(payload)?;
            written_length = *length;
        }
        write_part(&self.buffer[written_length..])
    }

    fn sync(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let directory = &self.storage.directory;
        let file = self.file.as_ref().expect("a segment is open");
        let mut action = "";
        let outcome = directory.space_wait.retry_write(|| {
            action = "write";
            self.write_unsynced_bytes(file)?;
            action = "fsync";
            file.sync_data()
        });
        outcome.map_err(|error| {
            describe_io(action, &directory.locate_segment(self.end.get_segment()))(error)
        })?;
        self.buffer.clear();
        self.large_payloads.clear();
        self.marker.advance_to(self.end)?;
        self.update_restart_record()
    }

    fn update_restart_record(&self) -> Result<()> {
        let Storage { manifest, restart_record, table, .. } = self.storage;
        let end_lsn = {
            let table = table.read();
            table.get_end_lsn(table.get_last_index())
        };
        restart_record.advance_to(&manifest.get_contents(), self.end, end_lsn)
    }
}
