//! One client for every server under test.

use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use porthold_core::PAGE_SIZE;
use porthold_net::{Credentials, Stream};
use porthold_protocol::resp::{Reply, RespBuffer, parse_reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const LOAD_BATCH_PAGES: usize = 100;

/// How a slice is read.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Command {
    Valkey,
    /// It cannot read part of a value, so each slice has its own key.
    Memcached,
    Min,
    /// The tag is the read's index in its batch.
    TaggedMin,
    Latest,
    TaggedLatest,
}

/// A reply's tag if it has one, its slice, and its encoded length.
type SliceReply<'a> = (Option<usize>, &'a [u8], usize);

pub struct Connection {
    stream: Stream,
    command: Command,
    output: Vec<u8>,
    input: Vec<u8>,
}

impl Connection {
    pub async fn open(address: &str, command: Command) -> Result<Self> {
        let stream = Credentials::default().connect(address).await?;
        Ok(Self { stream, command, output: Vec::new(), input: Vec::new() })
    }

    /// Makes the server hold `pages`, for reads of `slice_bytes`.
    pub async fn load_pages(&mut self, pages: &[Vec<u8>], slice_bytes: usize) -> Result<()> {
        let reads: Vec<_> = (0..pages.len()).map(|page| (page, 0..slice_bytes)).collect();
        for batch in reads.chunks(LOAD_BATCH_PAGES) {
            for &(page, _) in batch {
                self.encode_store(page, &pages[page], slice_bytes)?;
            }
            self.verify_reads(batch, pages).await?;
        }
        Ok(())
    }

    /// Sends `reads` at once and compares each reply with `pages`.
    pub async fn verify_reads(
        &mut self,
        reads: &[(usize, Range<usize>)],
        pages: &[Vec<u8>],
    ) -> Result<()> {
        for (index, (page, range)) in reads.iter().enumerate() {
            self.encode_read(index, *page, range)?;
        }
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        let (command, mut offset) = (self.command, 0);
        for (index, (_, range)) in reads.iter().enumerate() {
            offset += loop {
                if let Some((tag, bytes, length)) = self.decode_reply(offset, range.len())? {
                    let (page, range) = reads.get(tag.unwrap_or(index)).context("unknown tag")?;
                    let is_correct = *bytes == pages[*page][range.clone()];
                    ensure!(
                        is_correct,
                        "{command:?} page={page} range={range:?} returned {bytes:?}"
                    );
                    break length;
                }
                self.input.reserve(PAGE_SIZE);
                let length = self.stream.read_buf(&mut self.input).await?;
                ensure!(length > 0, "the server of {command:?} closed the connection");
            };
        }
        self.input.drain(..offset);
        Ok(())
    }

    /// Appends commands that have no reply.
    fn encode_store(&mut self, page: usize, image: &[u8], slice_bytes: usize) -> Result<()> {
        let output = &mut self.output;
        if self.command == Command::Valkey {
            output.extend(b"CLIENT REPLY SKIP\r\n");
            output.put_array_header(3);
            output.put_bulk(b"SET");
            output.put_bulk_number(page);
            output.put_bulk(image);
        } else if self.command == Command::Memcached {
            for (key, bytes) in
                (page * PAGE_SIZE..).step_by(slice_bytes).zip(image.chunks_exact(slice_bytes))
            {
                write!(output, "ms {key} {slice_bytes} q\r\n")?;
                output.extend([bytes, b"\r\n"].concat());
            }
        }
        Ok(())
    }

    fn encode_read(&mut self, index: usize, page: usize, range: &Range<usize>) -> Result<()> {
        let output = &mut self.output;
        let (words, last_argument): (&[&str], _) = match self.command {
            Command::Memcached => {
                return Ok(write!(output, "mg {} v\r\n", page * PAGE_SIZE + range.start)?);
            }
            Command::Valkey => (&["GETRANGE"], range.end - 1),
            Command::Min | Command::TaggedMin => (&["PAGE.READ", "MIN", "0"], range.len()),
            Command::Latest | Command::TaggedLatest => (&["PAGE.READ", "LATEST"], range.len()),
        };
        if matches!(self.command, Command::TaggedMin | Command::TaggedLatest) {
            output.put_array_header(words.len() + 5);
            output.put_bulk(b"TAG");
            output.put_bulk_number(index);
        } else {
            output.put_array_header(words.len() + 3);
        }
        words.iter().for_each(|word| output.put_bulk(word.as_bytes()));
        for value in [page, range.start, last_argument] {
            output.put_bulk_number(value);
        }
        Ok(())
    }

    /// Returns the reply at `offset`, once that is complete.
    fn decode_reply(&self, offset: usize, slice_bytes: usize) -> Result<Option<SliceReply<'_>>> {
        let input = &self.input[offset..];
        if self.command == Command::Memcached {
            let Some(end) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
            ensure!(input.starts_with(b"VA "), "memcached replied {}", input[..end].escape_ascii());
            let length = end + slice_bytes + 3;
            return Ok(input.get(end + 1..length).map(|line| (None, &line[..slice_bytes], length)));
        }
        let Some((reply, length)) = parse_reply(input)? else { return Ok(None) };
        let bytes = extract_bytes(reply).with_context(|| format!("unexpected reply {reply:?}"))?;
        let is_tagged = matches!(self.command, Command::TaggedMin | Command::TaggedLatest);
        let tag = if is_tagged { Some(extract_tag(reply).context("no tag")?) } else { None };
        Ok(Some((tag, bytes, length)))
    }
}

fn extract_tag(reply: Reply<'_>) -> Option<usize> {
    let Reply::Array(mut elements) = reply else { return None };
    let Reply::Integer(tag) = elements.next()? else { return None };
    tag.try_into().ok()
}

/// Returns the bytes of a `GETRANGE` reply, or of a `PAGE.READ` reply's first slice.
fn extract_bytes(reply: Reply<'_>) -> Option<&[u8]> {
    match reply {
        Reply::Bulk(bytes) => Some(bytes),
        Reply::Array(mut elements) => extract_bytes(elements.nth(1)?),
        _ => None,
    }
}
