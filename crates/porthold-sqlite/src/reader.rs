//! One thread's snapshots and reads of a store, on either backend.

use std::time::Duration;

use porthold_core::{Deadline, Error, Lsn, PageId, Result};
use porthold_embed::{Compute, Position, ReadOptions};
use porthold_local::{Reader, Snapshot};

use crate::attached::AttachedNode;
use crate::layout::SUPERBLOCK_PAGE;
use crate::options::ConnectionOptions;
use crate::store::{Backend, POLL_INTERVAL, Store, Version, fetch_page};

/// A snapshot is only an LSN. Each read checks that it is still readable.
pub(crate) struct StoreReader<'a> {
    pub store: &'a Store,
    pub source: Source<'a>,
}

pub(crate) enum Source<'a> {
    Embedded(&'a Compute),
    Attached(PooledReader<'a>),
}

/// Returns its reader to the node's pool as it is dropped.
pub(crate) struct PooledReader<'a> {
    pub node: &'a AttachedNode,
    reader: Option<Box<Reader>>,
}

impl PooledReader<'_> {
    #[inline]
    pub fn get_reader(&mut self) -> &mut Reader {
        self.reader.as_mut().expect("only the destructor takes the reader")
    }

    /// Runs `request`, whose waits for the node end after `timeout`.
    pub fn run_request<T>(
        &mut self,
        timeout: Duration,
        request: impl FnOnce(&mut Reader, &porthold_local::Session) -> Result<T>,
    ) -> Result<T> {
        let node = self.node;
        let reader = self.get_reader();
        reader.set_timeout(timeout);
        node.record_result(request(reader, &node.session))
    }
}

impl Drop for PooledReader<'_> {
    fn drop(&mut self) {
        if let Some(reader) = self.reader.take() {
            self.node.return_reader(*reader);
        }
    }
}

impl<'a> StoreReader<'a> {
    pub fn new(store: &'a Store) -> Result<Self> {
        let source = match &store.backend {
            Backend::Embedded(embedded) => Source::Embedded(embedded.compute.compute()),
            Backend::Attached(node) => {
                Source::Attached(PooledReader { node, reader: Some(node.take_reader()?.into()) })
            }
        };
        Ok(Self { store, source })
    }

    /// Returns an LSN that covers every read and commit of this store. It never waits.
    pub fn get_visible_lsn(&mut self) -> Lsn {
        match &mut self.source {
            Source::Embedded(compute) => compute.cache().visible_lsn(),
            Source::Attached(attached) => {
                let session = &attached.node.session;
                // A snapshot advances the session's token.
                attached.get_reader().try_snapshot(session, porthold_local::Position::Min(Lsn(0)));
                session.get_token()
            }
        }
    }

    /// Makes every later snapshot of this process include `lsn`, which is durable.
    pub fn advance_token(&mut self, lsn: Lsn) {
        // An embedded primary's commits are visible before they are acknowledged.
        if let Source::Attached(attached) = &self.source {
            attached.node.session.advance_token(lsn);
        }
        self.store.process_token.advance_to(lsn);
    }

    /// Asks the cache to load the newest version of `page`.
    pub fn prefetch_page(&mut self, page: PageId) {
        match &mut self.source {
            Source::Embedded(compute) => compute.cache().prefetch([page]),
            // A prefetch is only a hint.
            Source::Attached(attached) => _ = attached.get_reader().prefetch(&[page]),
        }
    }

    /// Returns the result of `take_snapshot` for `position`. Unless that LSN is fixed, it includes all that
    /// the process has read or committed. Every snapshot passes through here.
    #[inline]
    fn check_snapshot<E>(
        &mut self,
        mut position: Position,
        mut take_snapshot: impl FnMut(&mut Self, Position) -> Result<Lsn, E>,
    ) -> Result<Lsn, E> {
        let process_token = &self.store.process_token;
        let required_lsn = process_token.get_required_lsn();
        let mut lsn = take_snapshot(self, position)?;
        if matches!(position, Position::Min(_)) && lsn < required_lsn {
            position = Position::Latest;
            lsn = take_snapshot(self, position)?;
        }
        if matches!(position, Position::Latest) {
            process_token.record_latest_snapshot(required_lsn);
        }
        process_token.advance_to(lsn);
        Ok(lsn)
    }

    /// Returns an LSN of this store that covers all that the process has read or committed.
    pub fn cover_process_token(&mut self, timeout: Duration) -> Result<Lsn> {
        self.check_snapshot(Position::Min(Lsn(0)), |reader, position| match position {
            Position::Min(_) => Ok(reader.get_visible_lsn()),
            _ => reader.take_store_snapshot(position, timeout),
        })
    }

    #[inline]
    pub fn take_snapshot(&mut self, position: Position, timeout: Duration) -> Result<Lsn> {
        self.check_snapshot(position, |reader, position| {
            reader.take_store_snapshot(position, timeout)
        })
    }

    /// Like [`Self::take_snapshot`], without regard to the process's other stores.
    #[inline]
    fn take_store_snapshot(&mut self, position: Position, timeout: Duration) -> Result<Lsn> {
        let lsn = match &mut self.source {
            Source::Embedded(compute) => match compute.try_snapshot(position)? {
                Some(snapshot) => snapshot.lsn(),
                None => {
                    let snapshot = compute.snapshot(position, Deadline::now() + timeout);
                    self.store.block_on(snapshot)?.lsn()
                }
            },
            Source::Attached(attached) => attached.run_request(timeout, |reader, session| {
                Ok(reader.snapshot(session, convert_position(position))?.lsn())
            })?,
        };
        Ok(lsn)
    }

    /// Like [`Self::take_snapshot`], but stops waiting once `check_cancellation` fails.
    pub fn take_snapshot_cancellable<E: From<Error>>(
        &mut self,
        position: Position,
        timeout: Duration,
        check_cancellation: impl Fn() -> Result<(), E>,
    ) -> Result<Lsn, E> {
        self.check_snapshot(position, |reader, position| {
            reader.take_store_snapshot_cancellable(position, timeout, &check_cancellation)
        })
    }

    fn take_store_snapshot_cancellable<E: From<Error>>(
        &mut self,
        position: Position,
        timeout: Duration,
        check_cancellation: impl Fn() -> Result<(), E>,
    ) -> Result<Lsn, E> {
        let attached = match &mut self.source {
            Source::Embedded(compute) => {
                let snapshot = compute.snapshot(position, Deadline::now() + timeout);
                return Ok(self.store.block_on_cancellable(snapshot, check_cancellation)??.lsn());
            }
            Source::Attached(attached) => attached,
        };
        let (position, session) = (convert_position(position), &attached.node.session);
        if let Some(snapshot) = attached.get_reader().try_snapshot(session, position) {
            return Ok(snapshot.lsn());
        }
        // The node needs some time even to report that it is behind.
        let timeout = timeout.max(POLL_INTERVAL);
        let request = attached
            .run_request(timeout, |reader, session| reader.start_snapshot(session, position))?;
        while attached.get_reader().wait_for_completion(POLL_INTERVAL) != Some(request) {
            check_cancellation().inspect_err(|_| attached.get_reader().cancel(request))?;
        }
        let snapshot = attached
            .run_request(timeout, |reader, session| reader.finish_snapshot(request, session))?;
        Ok(snapshot.lsn())
    }

    /// Returns the snapshot of a new read transaction. No clock decides whether it must ask the log.
    #[inline]
    pub fn take_read_snapshot(&mut self, options: &ConnectionOptions) -> Result<Lsn> {
        let &ConnectionOptions { position, timeout, .. } = options;
        if !options.follows_primary || !matches!(position, Position::Min(_)) {
            return self.take_snapshot(position, timeout);
        }
        let needs_log_end = match self.source {
            Source::Attached(_) => options.has_primary_role,
            // Only the primary's own commits are visible as soon as they are acknowledged.
            Source::Embedded(compute) => {
                compute.was_promoted()
                    && !self.store.block_on(compute.confirm_primary(Deadline::now() + timeout))?
            }
        };
        self.take_snapshot(if needs_log_end { Position::Latest } else { position }, timeout)
    }

    /// Returns the snapshot at `lsn`, without waiting for commits that may never be made.
    pub fn take_past_snapshot(&mut self, lsn: Lsn, timeout: Duration) -> Result<Lsn> {
        if lsn > self.get_visible_lsn() {
            let end_lsn = self.take_snapshot(Position::Latest, timeout)?;
            if lsn > end_lsn {
                return Err(Error::Invalid(format!("lsn={lsn} is past the log's end {end_lsn}")));
            }
        }
        self.take_snapshot(Position::At(lsn), timeout)
    }

    /// Fails if a restore has dropped `token`. A wait for a token that is not visible yet checks it.
    pub fn check_token(&mut self, token: Lsn, timeout: Duration) -> Result<()> {
        if let Source::Embedded(compute) = self.source {
            return compute.check_token(token);
        }
        if token <= self.get_visible_lsn() {
            self.take_store_snapshot(Position::Min(token), timeout)?;
        }
        Ok(())
    }

    /// Keeps `lsn` readable for another `retention`, within the cluster's `max_snapshot_age`.
    pub fn hold_snapshot(&mut self, lsn: Lsn, timeout: Duration) -> Result<()> {
        match &mut self.source {
            Source::Embedded(compute) => compute.hold_snapshot(lsn),
            Source::Attached(attached) => attached
                .run_request(timeout, |reader, _| reader.hold_snapshot(Snapshot::from_lsn(lsn))),
        }
    }

    /// Reads part of a cached page at `lsn`, and returns its `page_lsn`.
    #[inline]
    pub fn try_read(
        &mut self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        match &mut self.source {
            Source::Embedded(compute) => {
                compute.cache().snapshot_at(lsn).ok()?.try_read(page, offset, output)
            }
            Source::Attached(attached) => {
                attached.get_reader().try_read(Snapshot::from_lsn(lsn), page, offset, output)
            }
        }
    }

    /// Like [`Self::try_read`], for a holder of the write lock, whose requests to a node would delay
    /// every writer.
    pub fn try_read_under_lock(
        &mut self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        match &mut self.source {
            Source::Embedded(_) => self.try_read(lsn, page, offset, output),
            Source::Attached(attached) => attached.get_reader().try_read_scanned(
                Snapshot::from_lsn(lsn),
                page,
                offset,
                output,
            ),
        }
    }

    /// Like [`Self::try_read`], and blocks on a miss.
    pub fn read_page(
        &mut self,
        lsn: Lsn,
        (page, offset): (PageId, usize),
        output: &mut [u8],
        timeout: Duration,
    ) -> Result<Lsn> {
        if let Some(page_lsn) = self.try_read(lsn, page, offset, output) {
            return Ok(page_lsn);
        }
        match &mut self.source {
            Source::Embedded(compute) => {
                let snapshot = compute.cache().snapshot_at(lsn)?;
                let options = ReadOptions::new(Deadline::now() + timeout);
                self.store.block_on(fetch_page(snapshot, (page, offset), output, options))
            }
            Source::Attached(attached) => attached.run_request(timeout, |reader, _| {
                reader.read(Snapshot::from_lsn(lsn), page, offset, output)
            }),
        }
    }

    pub fn read_version(&mut self, lsn: Lsn, timeout: Duration) -> Result<Version> {
        let mut superblock = [0; _];
        let commit_lsn = self.read_page(lsn, (SUPERBLOCK_PAGE, 0), &mut superblock, timeout)?;
        self.store.decode_version(&superblock, lsn, commit_lsn)
    }
}

#[inline]
fn convert_position(position: Position) -> porthold_local::Position {
    match position {
        Position::Latest => porthold_local::Position::Latest,
        Position::Min(lsn) => porthold_local::Position::Min(lsn),
        Position::At(lsn) => porthold_local::Position::At(lsn),
    }
}
