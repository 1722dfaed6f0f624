//! Splits a byte stream into requests: arrays of bulk strings, or inline commands.
//!
//! The parser is written here because the RESP crates allocate for each frame and restart from a
//! request's first byte after each partial read. This one does neither.

use porthold_core::{Error, Result};

/// The most operations in one `TXN.COMMIT`, and the most pages in one `PAGE.PREFETCH`.
pub const MAX_OPERATIONS: usize = 65_536;
/// The most arguments in one request: the largest commit's operations, and two each for `TAG`, `PRIMARY`,
/// the command with its id, `SINCE`, `SESSION` and `TIMEOUT`.
const MAX_ARGUMENTS: usize = 4 * MAX_OPERATIONS + 12;
/// The longest inline command, and the longest request before authentication.
pub const MAX_SMALL_REQUEST_BYTES: usize = 16 << 10;
/// Enough for any length within the limits, and too few to overflow.
const MAX_LENGTH_DIGITS: usize = 10;
/// The argument capacity that a parser keeps between requests.
const RETAINED_ARGUMENTS: usize = 1024;

/// The start and end of one argument within its request.
type Span = (u32, u32);

/// The arguments of one request that are not yet consumed, borrowed from the input.
#[derive(Clone, Debug)]
pub struct Arguments<'a> {
    request: &'a [u8],
    spans: std::slice::Iter<'a, Span>,
}

impl<'a> Arguments<'a> {
    /// Returns the next argument without consuming it.
    #[inline]
    pub fn peek(&self) -> Option<&'a [u8]> {
        self.clone().next()
    }
}

impl<'a> Iterator for Arguments<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        self.spans.next().map(|&(start, end)| &self.request[start as usize..end as usize])
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        self.spans.size_hint()
    }
}

impl ExactSizeIterator for Arguments<'_> {}

/// The progress through one request.
#[derive(Debug, Default)]
pub struct RequestParser {
    spans: Vec<Span>,
    /// The bytes already parsed. 0 until the array header or the inline command is complete.
    offset: usize,
    argument_count: usize,
}

impl RequestParser {
    /// Returns the request at the start of `input` and its length, or `None` if it is incomplete.
    ///
    /// Until [`reset`](Self::reset), each call must pass the same bytes, extended or not. A blank
    /// line and an empty array give a request with no arguments.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] as soon as `input` is known to be malformed or past a limit. The next
    /// request's start is then unknown, so the connection must close.
    pub fn parse_request<'a>(
        &'a mut self,
        input: &'a [u8],
        max_request_bytes: usize,
    ) -> Result<Option<(Arguments<'a>, usize)>> {
        if self.offset == 0 {
            match input.first() {
                None => {}
                Some(b'*') => self.parse_array_header(input)?,
                Some(_) => self.parse_inline(input)?,
            }
            if self.offset == 0 {
                return Ok(None);
            }
        }
        while self.spans.len() < self.argument_count {
            let Some((length, start)) = parse_length(input, self.offset, b'$')? else {
                return Ok(None);
            };
            let end = start + length;
            if end + 2 > max_request_bytes.min(u32::MAX as usize) {
                return Err(reject_input(format_args!(
                    "request_bytes={} exceeds max_request_bytes={max_request_bytes}",
                    end + 2
                )));
            }
            match input.get(end..end + 2) {
                None => return Ok(None),
                Some(b"\r\n") => {}
                Some(_) => {
                    return Err(reject_input(format_args!(
                        "no CRLF after a string of length={length}"
                    )));
                }
            }
            self.spans.push((start as u32, end as u32));
            self.offset = end + 2;
        }
        Ok(Some((Arguments { request: input, spans: self.spans.iter() }, self.offset)))
    }

    /// Returns whether the parser holds no part of a request.
    #[inline]
    pub fn is_between_requests(&self) -> bool {
        self.offset == 0
    }

    /// Returns the complete arguments so far of the request at the start of `input`.
    pub fn get_parsed_arguments<'a>(&'a self, input: &'a [u8]) -> Arguments<'a> {
        Arguments { request: input, spans: self.spans.iter() }
    }

    /// Returns the memory that the parser holds.
    #[inline]
    pub fn measure_memory(&self) -> usize {
        self.spans.capacity() * size_of::<Span>()
    }

    /// Prepares for the next request.
    #[inline]
    pub fn reset(&mut self) {
        self.spans.clear();
        self.spans.shrink_to(RETAINED_ARGUMENTS);
        self.offset = 0;
        self.argument_count = 0;
    }

    fn parse_array_header(&mut self, input: &[u8]) -> Result<()> {
        if let Some((argument_count, offset)) = parse_length(input, 0, b'*')? {
            if argument_count > MAX_ARGUMENTS {
                return Err(reject_input(format_args!(
                    "argument_count={argument_count} exceeds max_arguments={MAX_ARGUMENTS}"
                )));
            }
            (self.argument_count, self.offset) = (argument_count, offset);
        }
        Ok(())
    }

    fn parse_inline(&mut self, input: &[u8]) -> Result<()> {
        let prefix = &input[..input.len().min(MAX_SMALL_REQUEST_BYTES)];
        let Some(line_length) = prefix.iter().position(|&byte| byte == b'\n') else {
            if prefix.len() < MAX_SMALL_REQUEST_BYTES {
                return Ok(());
            }
            return Err(reject_input(format_args!(
                "inline command exceeds max_inline_bytes={MAX_SMALL_REQUEST_BYTES}"
            )));
        };
        let line = &input[..line_length];
        // Redis would unquote, so taking quotes literally would store other bytes than intended.
        if line.contains(&b'"') || line.contains(&b'\'') {
            return Err(reject_input(format_args!("inline commands do not support quotes")));
        }
        let mut start = 0;
        for word in line.split(u8::is_ascii_whitespace) {
            // A web page can make a browser send HTTP to a loopback port, with commands as its body.
            if start == 0 && (word == b"POST" || word.eq_ignore_ascii_case(b"host:")) {
                return Err(reject_input(format_args!("this port speaks RESP, not HTTP")));
            }
            if !word.is_empty() {
                self.spans.push((start as u32, (start + word.len()) as u32));
            }
            start += word.len() + 1;
        }
        (self.argument_count, self.offset) = (self.spans.len(), line_length + 1);
        Ok(())
    }
}

/// Parses `marker`, digits and CRLF at `start`. Returns the number and the offset after them.
#[inline(always)]
fn parse_length(input: &[u8], start: usize, marker: u8) -> Result<Option<(usize, usize)>> {
    let (length, line_bytes) = match input[start..] {
        [first, ones @ b'0'..=b'9', b'\r', b'\n', ..] if first == marker => (ones - b'0', 4),
        [first, tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..] if first == marker => {
            ((tens - b'0') * 10 + (ones - b'0'), 5)
        }
        _ => return parse_any_length(input, start, marker),
    };
    Ok(Some((length.into(), start + line_bytes)))
}

/// As [`parse_length`], for a line that is long, incomplete or malformed.
#[cold]
fn parse_any_length(input: &[u8], start: usize, marker: u8) -> Result<Option<(usize, usize)>> {
    let mut length = 0;
    for (index, &byte) in input[start..].iter().enumerate() {
        match byte {
            _ if index == 0 && byte == marker => {}
            b'0'..=b'9' if (1..=MAX_LENGTH_DIGITS).contains(&index) => {
                length = length * 10 + usize::from(byte - b'0');
            }
            b'\r'
                if index > 1 && input.get(start + index + 1).is_none_or(|&next| next == b'\n') =>
            {
                let end = start + index + 2;
                return Ok((end <= input.len()).then_some((length, end)));
            }
            _ => {
                return Err(reject_input(format_args!(
                    "expected '{}', a length and CRLF, found \"{}\"",
                    char::from(marker),
                    input[start..=start + index].escape_ascii()
                )));
            }
        }
    }
    Ok(None)
}

#[cold]
fn reject_input(reason: std::fmt::Arguments<'_>) -> Error {
    Error::Invalid(format!("Protocol error: {reason}"))
}
