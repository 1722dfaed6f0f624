//! `PAGE.READ`: its arguments, its execution and its reply.

use std::future::poll_fn;
use std::time::Duration;

use porthold_compute::{Compute, PendingRead, Position, ReadOptions, Slice, Snapshot};
use porthold_core::{Deadline, Error, Lsn, PAGE_SIZE, PageId, Priority, Result};
use porthold_protocol::resp::{
    Arguments, PackedPosition, PackedRead, ReadMode, RespBuffer, encode_packed_reply,
};

use crate::arguments::{
    DEFAULT_TIMEOUT, Keyword, TypedArguments, check_limit, check_page, convert_timeout,
    reject_argument, set_option,
};
use crate::limits::MAX_SLICES;

/// An upper bound on what a slice occupies besides its bytes, in a request or in a reply.
const SLICE_OVERHEAD_BYTES: usize = 64;

/// How a reply presents each slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Format {
    Raw,
    /// Decimal text. A RESP integer would lose precision in JavaScript.
    I64,
    Hex,
    /// The request has no slice, and only chooses an LSN.
    Lsn,
    /// One bulk string for the whole reply.
    Packed,
}

/// A validated `PAGE.READ`.
#[derive(Clone, Debug)]
pub(crate) struct ReadRequest {
    pub(crate) position: Position,
    pub(crate) timeout: Duration,
    /// The visible LSN at which a `LATEST` or `MIN` read is repeated, if it is still retained.
    pub(crate) repeat_lsn: Option<Lsn>,
    /// The `SESSION` token, or 0.
    token: Lsn,
    format: Format,
    mode: ReadMode,
    slices: Vec<Slice>,
    total_length: usize,
}

/// The result of a read. The vectors may be longer than the request needs.
#[derive(Debug, Default)]
pub(crate) struct ReadData {
    pub(crate) lsn: Lsn,
    bytes: Vec<u8>,
    page_lsns: Vec<Lsn>,
}

/// How far a read got without waiting.
pub(crate) enum ReadProgress {
    Finished,
    Loading(PendingRead),
    /// It needs [`ReadRequest::execute`].
    NotStarted,
}

impl Default for ReadRequest {
    fn default() -> Self {
        Self {
            position: Position::Latest,
            timeout: DEFAULT_TIMEOUT,
            repeat_lsn: None,
            token: Lsn(0),
            format: Format::Raw,
            mode: ReadMode::Ordinary,
            slices: Vec::new(),
            total_length: 0,
        }
    }
}

impl ReadRequest {
    /// Replaces this request, reusing its memory. After an error it is unspecified.
    pub(crate) fn parse(&mut self, mut arguments: Arguments<'_>, page_count: u64) -> Result<()> {
        if arguments.peek().is_some_and(|word| word.eq_ignore_ascii_case(b"PACKED")) {
            arguments.next();
            self.parse_packed(arguments.take_bytes("packed_read")?, page_count)?;
            return arguments.expect_end();
        }
        let (mut position, mut timeout, mut format, mut token) = (None, None, None, None);
        while let Some(option) =
            arguments.peek().filter(|word| word.first().is_some_and(u8::is_ascii_alphabetic))
        {
            arguments.next();
            match Keyword::new(option).as_bytes() {
                b"LATEST" => set_option(&mut position, "the position", Position::Latest),
                b"MIN" => {
                    set_option(&mut position, "the position", Position::Min(arguments.take_lsn()?))
                }
                b"AT" => {
                    set_option(&mut position, "the position", Position::At(arguments.take_lsn()?))
                }
                b"SESSION" => set_option(&mut token, "SESSION", arguments.take_lsn()?),
                b"TIMEOUT" => set_option(&mut timeout, "TIMEOUT", arguments.take_timeout()?),
                b"FORMAT" => set_option(&mut format, "FORMAT", parse_format(&mut arguments)?),
                _ => Err(reject_argument(
                    "page",
                    option,
                    "a number, LATEST, MIN, AT, SESSION, TIMEOUT or FORMAT",
                )),
            }?;
        }
        self.position = position.unwrap_or(Position::Latest);
        self.timeout = timeout.unwrap_or(DEFAULT_TIMEOUT);
        self.token = token.unwrap_or_default();
        self.format = format.unwrap_or(Format::Raw);
        self.mode = ReadMode::Ordinary;

        check_limit("slice_count", arguments.len().div_ceil(3) as u64, MAX_SLICES as u64)?;
        self.slices.clear();
        self.total_length = 0;
        if self.format == Format::Lsn {
            return arguments.expect_end();
        }
        while self.slices.is_empty() || arguments.len() > 0 {
            let page = arguments.take_page(page_count)?;
            let (offset, length) =
                (arguments.take_usize("offset")?, arguments.take_usize("length")?);
            self.push_slice(Slice { page, offset, length })?;
            if self.format == Format::I64 && length != 8 {
                return Err(Error::Invalid(format!(
                    "length={length} is not 8, as FORMAT I64 requires"
                )));
            }
        }
        Ok(())
    }

    /// As [`Self::parse`], for the argument of `PACKED`.
    #[inline]
    pub(crate) fn parse_packed(&mut self, argument: &[u8], page_count: u64) -> Result<()> {
        let (read, slices) = PackedRead::decode_argument(argument)?;
        self.position = match read.position {
            PackedPosition::Latest => Position::Latest,
            PackedPosition::Min(lsn) => Position::Min(lsn),
            PackedPosition::At(lsn) => Position::At(lsn),
        };
        self.timeout = convert_timeout(read.timeout_ms.into())?;
        self.token = read.token;
        self.format = Format::Packed;
        self.mode = read.mode;
        check_limit("slice_count", slices.len() as u64, MAX_SLICES as u64)?;
        self.slices.clear();
        self.total_length = 0;
        for slice in slices {
            self.push_slice(Slice {
                page: check_page(slice.page.0, page_count)?,
                offset: slice.offset as usize,
                length: slice.length as usize,
            })?;
        }
        Ok(())
    }

    #[inline]
    fn push_slice(&mut self, Slice { page, offset, length }: Slice) -> Result<()> {
        if offset.saturating_add(length) > PAGE_SIZE {
            return Err(Error::Invalid(format!(
                "page={page} offset={offset} length={length} ends past page_size={PAGE_SIZE}"
            )));
        }
        self.slices.push(Slice { page, offset, length });
        self.total_length += length;
        Ok(())
    }

    #[inline]
    pub(crate) fn get_first_page(&self) -> Option<PageId> {
        self.slices.first().map(|slice| slice.page)
    }

    /// Returns an upper bound on the length of the reply.
    pub(crate) fn estimate_reply_bytes(&self) -> usize {
        let expansion = if self.format == Format::Hex { 2 } else { 1 };
        self.total_length * expansion + (self.slices.len() + 1) * SLICE_OVERHEAD_BYTES
    }

    /// Copies the resident slices into `data`. With `started_at`, the start of its timeout, it also
    /// begins to load the others. A read that needs no wait allocates only to grow `data`.
    #[inline]
    pub(crate) fn start(
        &self,
        compute: &Compute,
        data: &mut ReadData,
        started_at: Option<Deadline>,
    ) -> Result<ReadProgress> {
        let Some(snapshot) = compute.try_snapshot(self.position)? else {
            return Ok(ReadProgress::NotStarted);
        };
        if self.token > snapshot.lsn() && self.token > compute.cache().visible_lsn() {
            return Ok(ReadProgress::NotStarted);
        }
        let (bytes, page_lsns) = self.accept_snapshot(compute, snapshot, data)?;
        let start_read = match self.mode {
            ReadMode::Ordinary => Snapshot::start_read,
            _ => Snapshot::start_read_without_readahead,
        };
        Ok(match started_at.map(|started_at| self.create_options(started_at + self.timeout)) {
            Some(options) => match start_read(snapshot, &self.slices, bytes, page_lsns, options) {
                Err(error) if self.can_restart_after(&error, compute) => ReadProgress::NotStarted,
                result => result?.map_or(ReadProgress::Finished, ReadProgress::Loading),
            },
            None if snapshot.try_read_batch(&self.slices, bytes, page_lsns) => {
                ReadProgress::Finished
            }
            None => ReadProgress::NotStarted,
        })
    }

    /// Returns the part of `data` that this request uses.
    pub(crate) fn copy_data(&self, data: &ReadData) -> ReadData {
        let bytes = data.bytes[..self.total_length].to_vec();
        ReadData { lsn: data.lsn, bytes, page_lsns: data.page_lsns.clone() }
    }

    /// Executes the read within its timeout from `started_at`. Cancel safe.
    pub(crate) async fn execute(
        &self,
        compute: &Compute,
        started_at: Deadline,
    ) -> Result<ReadData> {
        let deadline = started_at + self.timeout;
        // A known loss is reported without a wait for `position`.
        self.check_tokens(compute)?;
        let cache = compute.cache();
        let mut snapshot = match self.repeat_lsn {
            Some(lsn) => {
                compute.check_ready()?;
                cache.snapshot_at(lsn).unwrap_or_else(|_| cache.snapshot())
            }
            None => compute.snapshot(self.position, deadline).await?,
        };
        compute.confirm_token(self.token, deadline).await?;
        let (mut data, options) = (ReadData::default(), self.create_options(deadline));
        loop {
            let (bytes, page_lsns) = self.accept_snapshot(compute, snapshot, &mut data)?;
            match snapshot.read_batch(&self.slices, bytes, page_lsns, options).await {
                Err(error) if self.can_restart_after(&error, compute) => {}
                result => return result.map(|()| data),
            }
            // Any newer snapshot satisfies the position.
            snapshot = compute.snapshot(Position::Min(Lsn(0)), deadline).await?;
        }
    }

    /// Returns whether a read of pages failed with `error` because the horizon passed its LSN, and
    /// this request accepts a newer one.
    pub(crate) fn can_restart_after(&self, error: &Error, compute: &Compute) -> bool {
        matches!(*error, Error::TooOld { lsn, .. } if lsn < compute.get_reachable_horizon())
            && !matches!(self.position, Position::At(_))
    }

    /// Fails if a restore up to the visible LSN has lost the token of `SESSION` or of `MIN`.
    #[inline]
    fn check_tokens(&self, compute: &Compute) -> Result<()> {
        if let Position::Min(token) = self.position {
            compute.check_token(token)?;
        }
        compute.check_token(self.token)
    }

    /// Gives `data` the LSN of `snapshot`, and returns its buffers. Every snapshot passes through here,
    /// since any of them may be the first above a gap (invariant 15).
    #[inline]
    fn accept_snapshot<'a>(
        &self,
        compute: &Compute,
        snapshot: Snapshot<'_>,
        data: &'a mut ReadData,
    ) -> Result<(&'a mut [u8], &'a mut [Lsn])> {
        self.check_tokens(compute)?;
        data.lsn = snapshot.lsn();
        data.bytes.resize(data.bytes.len().max(self.total_length), 0);
        data.page_lsns.resize(self.slices.len(), Lsn(0));
        Ok((&mut data.bytes[..self.total_length], &mut data.page_lsns))
    }

    #[inline]
    fn create_options(&self, deadline: Deadline) -> ReadOptions {
        let is_prefetch = self.mode == ReadMode::Prefetch;
        ReadOptions {
            deadline,
            priority: if is_prefetch { Priority::Prefetch } else { Priority::Demand },
        }
    }

    /// Appends the reply for `data`, which this request produced.
    pub(crate) fn encode_reply(&self, data: &ReadData, output: &mut Vec<u8>) {
        if self.format == Format::Packed {
            let lengths = self.slices.iter().map(|slice| slice.length);
            let slices = data.page_lsns.iter().copied().zip(lengths);
            return encode_packed_reply(data.lsn, slices, &data.bytes[..self.total_length], output);
        }
        output.put_array_header(1 + self.slices.len());
        output.put_integer(data.lsn.0);
        let mut rest = &data.bytes[..];
        for (slice, page_lsn) in self.slices.iter().zip(&data.page_lsns) {
            let bytes;
            (bytes, rest) = rest.split_at(slice.length);
            output.put_array_header(2);
            output.put_integer(page_lsn.0);
            match self.format {
                Format::Raw | Format::Lsn | Format::Packed => output.put_bulk(bytes),
                Format::I64 => {
                    let value = i64::from_le_bytes(bytes.try_into().expect("length is 8"));
                    output.put_bulk_number(value);
                }
                Format::Hex => {
                    output.put_header(b'$', 2 * bytes.len() as u64);
                    let start = output.len();
                    output.resize(start + 2 * bytes.len(), 0);
                    hex::encode_to_slice(bytes, &mut output[start..]).expect("the lengths match");
                    output.extend_from_slice(b"\r\n");
                }
            }
        }
    }
}

impl ReadData {
    /// Adds the slices that `read` loads. Cancel safe.
    pub(crate) async fn finish_read(mut self, mut read: PendingRead) -> Result<Self> {
        poll_fn(|context| read.poll_result(context, &mut self.bytes, &mut self.page_lsns)).await?;
        Ok(self)
    }

    /// Frees the memory beyond `capacity_bytes` that a large read left behind.
    pub(crate) fn shrink_to(&mut self, capacity_bytes: usize) {
        self.bytes.truncate(capacity_bytes);
        self.bytes.shrink_to(2 * capacity_bytes);
    }
}

fn parse_format(arguments: &mut Arguments<'_>) -> Result<Format> {
    let name = arguments.take_bytes("format")?;
    match Keyword::new(name).as_bytes() {
        b"I64" => Ok(Format::I64),
        b"HEX" => Ok(Format::Hex),
        b"LSN" => Ok(Format::Lsn),
        _ => Err(reject_argument("format", name, "I64, HEX or LSN")),
    }
}
