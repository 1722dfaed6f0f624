//! Snapshots, reads and prefetches.

use porthold_client::{Session, Slice};
use porthold_core::{Error, Lsn, PAGE_SIZE, PageId, Result};
use porthold_protocol::resp::{MAX_OPERATIONS, RespBuffer};

use crate::channel::Consumer;
use crate::request::{Command, Miss, Outcome};
use crate::{Position, Reader, RequestId, Snapshot};

/// The most slices that a port reads in one request.
const MAX_SLICES: usize = 4096;
/// With this many prefetches unanswered, a further one is dropped.
const MAX_RUNNING_PREFETCHES: usize = 64;

impl Reader {
    /// As [`Self::snapshot`], from shared memory. Returns `None` if only the node can decide.
    #[inline]
    pub fn try_snapshot(&mut self, session: &Session, position: Position) -> Option<Snapshot> {
        let lsn = self.channel.view.choose_lsn(position, session.get_token())?;
        session.advance_token(lsn);
        Some(Snapshot::from_lsn(lsn))
    }

    /// Returns the snapshot at `position`, and advances the token of `session` to its LSN.
    ///
    /// # Errors
    ///
    /// | Error | Meaning |
    /// |---|---|
    /// | [`Error::Timeout`], [`Error::Unavailable`], [`Error::Overloaded`] | The node is down, behind, busy or cut off from the log. Try again later |
    /// | [`Error::TooOld`] | The LSN is past retention, or a restore has lost commits that `session` saw |
    /// | [`Error::Diverged`] | The node has another history. Attach again |
    pub fn snapshot(&mut self, session: &Session, position: Position) -> Result<Snapshot> {
        if let Some(snapshot) = self.try_snapshot(session, position) {
            return Ok(snapshot);
        }
        let request = self.start_snapshot(session, position)?;
        self.finish_snapshot(request, session)
    }

    /// Asks the node for a snapshot. Call [`Self::try_snapshot`] first.
    ///
    /// # Errors
    ///
    /// [`Error::Diverged`], and [`Error::Invalid`] if 65,536 requests are not finished.
    pub fn start_snapshot(&mut self, session: &Session, position: Position) -> Result<RequestId> {
        let token = session.get_token();
        let command = match position {
            // The node waits for the higher of the two, and checks both against restores.
            Position::Min(lsn) => {
                Command::Snapshot { position: Position::Min(lsn.max(token)), token: lsn.min(token) }
            }
            _ => Command::Snapshot { position, token },
        };
        self.channel.start_request(command, self.timeout, Consumer::Queue)
    }

    /// Returns the result of [`Self::start_snapshot`].
    ///
    /// # Errors
    ///
    /// As [`Self::snapshot`], and [`Error::Invalid`] if `request` is not an unfinished snapshot.
    pub fn finish_snapshot(&mut self, request: RequestId, session: &Session) -> Result<Snapshot> {
        let is_snapshot = |command: &Command| matches!(command, Command::Snapshot { .. });
        let (_, result) = self.channel.finish_request(request, is_snapshot)?;
        let Outcome::Lsn(lsn) = result? else { unreachable!("a snapshot's outcome is an LSN") };
        session.advance_token(lsn);
        Ok(Snapshot::from_lsn(lsn))
    }

    /// As [`Self::read`], from shared memory. Returns `None`, with `output` unspecified, where that
    /// would ask the node or fail.
    #[inline]
    pub fn try_read(
        &mut self,
        snapshot: Snapshot,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        let page_lsn = self.channel.view.read_page(snapshot.lsn(), page, offset, output)?;
        self.count_hits(1);
        Some(page_lsn)
    }

    #[inline(always)]
    fn count_hits(&mut self, hit_count: u64) {
        self.channel.statistics.hit_count += hit_count;
        self.channel.view.count_hits(hit_count);
    }

    /// As [`Self::try_read`], and also of a page that a scan has loaded, whose next read otherwise asks
    /// the node. It is for a holder of the write lock: in a scan it would make pages look hot.
    pub fn try_read_scanned(
        &mut self,
        snapshot: Snapshot,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        let page_lsn = self.channel.view.read_scanned_page(snapshot.lsn(), page, offset, output)?;
        self.count_hits(1);
        Some(page_lsn)
    }

    /// As [`Self::read_batch`], from shared memory. Returns whether every slice was read.
    #[inline]
    pub fn try_read_batch(
        &mut self,
        snapshot: Snapshot,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> bool {
        if check_batch(slices, output.len(), page_lsns.len()).is_err() {
            return false;
        }
        let mut has_missed = false;
        self.channel
            .view
            .read_batch(snapshot.lsn(), slices, output, page_lsns, |_| has_missed = true);
        if !has_missed {
            self.count_hits(slices.len() as u64);
        }
        !has_missed
    }

    /// Fills `output` with the bytes of `page` from `offset`. Returns the LSN of the last commit at or
    /// below the snapshot that changed the page, or 0.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`].
    #[inline]
    pub fn read(
        &mut self,
        snapshot: Snapshot,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Result<Lsn> {
        if let Some(page_lsn) = self.try_read(snapshot, page, offset, output) {
            return Ok(page_lsn);
        }
        self.read_after_miss(snapshot, page, offset, output)
    }

    #[cold]
    #[inline(never)]
    fn read_after_miss(
        &mut self,
        snapshot: Snapshot,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Result<Lsn> {
        let mut page_lsns = [Lsn(0)];
        let slice = Slice::new(page, offset, output.len());
        self.read_batch(snapshot, &[slice], output, &mut page_lsns)?;
        Ok(page_lsns[0])
    }

    /// Reads up to 4,096 `slices`, packed in order into `output`, with one page LSN for each. The node
    /// fetches their misses in parallel.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for a slice past its page or the database, or buffers of the wrong size.
    /// Otherwise as [`Self::snapshot`]. A read never falls back to another version.
    pub fn read_batch(
        &mut self,
        snapshot: Snapshot,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<()> {
        match self.start_read(snapshot, slices, output, page_lsns)? {
            Some(request) => self.finish_read(request, output, page_lsns),
            None => Ok(()),
        }
    }

    /// Begins [`Self::read_batch`]: copies the hits, and asks the node for the misses. Returns `None`
    /// if there is no miss.
    ///
    /// # Errors
    ///
    /// As [`Self::start_snapshot`], and [`Error::Invalid`] as [`Self::read_batch`].
    pub fn start_read(
        &mut self,
        snapshot: Snapshot,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<Option<RequestId>> {
        check_batch(slices, output.len(), page_lsns.len())?;
        let lsn = snapshot.lsn();
        let mut misses = Vec::new();
        self.channel.view.read_batch(lsn, slices, output, page_lsns, |miss: Miss| {
            misses.reserve(slices.len() - miss.index);
            misses.push(miss);
        });
        self.count_hits((slices.len() - misses.len()) as u64);
        if misses.is_empty() {
            return Ok(None);
        }
        self.channel.statistics.miss_count += misses.len() as u64;
        let command = Command::Read { lsn, mode: self.read_mode, misses };
        self.channel.start_request(command, self.timeout, Consumer::Queue).map(Some)
    }

    /// Adds the misses of [`Self::start_read`] to the buffers that it was given.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`], and [`Error::Invalid`] if `request` is not an unfinished read that fits.
    pub fn finish_read(
        &mut self,
        request: RequestId,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<()> {
        let fits_buffers = |miss: &Miss| {
            miss.index < page_lsns.len() && miss.output_offset + miss.slice.length <= output.len()
        };
        let is_expected = |command: &Command| match command {
            Command::Read { misses, .. } => misses.last().is_some_and(fits_buffers),
            _ => false,
        };
        let (command, result) = self.channel.finish_request(request, is_expected)?;
        let (Command::Read { misses, .. }, Outcome::Pages(pages)) = (command, result?) else {
            unreachable!("a read's outcome has pages")
        };
        for (index, miss) in misses.iter().enumerate() {
            let (page_lsn, bytes) = pages.get_slice(index);
            output[miss.output_offset..][..bytes.len()].copy_from_slice(bytes);
            page_lsns[miss.index] = page_lsn;
        }
        Ok(())
    }

    /// Asks the node to load up to 65,536 `pages`, if it has spare capacity. It is only a hint: it
    /// never waits, and needs no request for pages that are cached.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for too many pages or one past the database, and as [`Self::start_snapshot`].
    pub fn prefetch(&mut self, pages: &[PageId]) -> Result<()> {
        let page_count = self.page_count();
        if pages.len() > MAX_OPERATIONS {
            let text = format!("prefetch_count={} exceeds {MAX_OPERATIONS}", pages.len());
            return Err(Error::Invalid(text));
        }
        if let Some(page) = pages.iter().find(|page| page.0 >= page_count) {
            return Err(Error::Invalid(format!(
                "page={page} is not below page_count={page_count}"
            )));
        }
        let mut encoded_words = Vec::new();
        let mut word_count = 1;
        for page in pages.iter().filter(|page| !self.channel.view.contains_page(**page)) {
            if encoded_words.is_empty() {
                encoded_words.put_bulk(b"PAGE.PREFETCH");
            }
            encoded_words.put_bulk_number(page.0);
            word_count += 1;
        }
        if encoded_words.is_empty() {
            return Ok(());
        }
        // A caller whose reads all hit never waits, so only this receives the replies.
        if self.channel.count_detached_requests() > 0 {
            self.channel.poll_events();
        }
        if self.channel.count_detached_requests() < MAX_RUNNING_PREFETCHES {
            let command = Command::Call { encoded_words, word_count, is_repeatable: true };
            self.channel.start_request(command, self.timeout, Consumer::Nobody)?;
        }
        Ok(())
    }
}

/// Checks what a cached page would not, so that a result does not depend on the cache (promise P5).
#[inline]
fn check_batch(slices: &[Slice], output_length: usize, lsn_count: usize) -> Result<()> {
    let slice_count = slices.len();
    if slice_count > MAX_SLICES {
        return Err(Error::Invalid(format!("slice_count={slice_count} exceeds {MAX_SLICES}")));
    }
    let mut total_length = 0;
    for &Slice { page, offset, length } in slices {
        if offset.saturating_add(length) > PAGE_SIZE {
            return Err(Error::Invalid(format!(
                "page={page} offset={offset} length={length} ends past page_size={PAGE_SIZE}"
            )));
        }
        total_length += length;
    }
    if total_length > output_length || slice_count != lsn_count {
        return Err(Error::Invalid(format!(
            "slice_count={slice_count} and total_length={total_length} do not fit \
             page_lsn_count={lsn_count} and output_length={output_length}"
        )));
    }
    Ok(())
}
