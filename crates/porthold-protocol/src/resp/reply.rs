//! Parses RESP 2 replies, without copying them.

use crate::{CallError, CallResult};

const MAX_ARRAY_DEPTH: usize = 8;

/// A reply that borrows from the receive buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// An integer.
    Integer(i64),
    /// A bulk string.
    Bulk(&'a [u8]),
    /// A simple string.
    Simple(&'a str),
    /// An error, whose first word is its kind.
    Error(&'a str),
    /// A null bulk string or array.
    Null,
    /// An array.
    Array(Elements<'a>),
}

/// An iterator over the elements of a validated array.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elements<'a> {
    count: usize,
    bytes: &'a [u8],
}

impl<'a> Iterator for Elements<'a> {
    type Item = Reply<'a>;

    fn next(&mut self) -> Option<Reply<'a>> {
        self.count = self.count.checked_sub(1)?;
        split_reply(&mut self.bytes, 0).ok()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl ExactSizeIterator for Elements<'_> {}

impl Reply<'_> {
    /// Returns a non-negative integer reply.
    ///
    /// # Errors
    ///
    /// As [`Self::into_error`], for any other reply.
    pub fn into_number(self) -> CallResult<u64> {
        match self {
            Self::Integer(number @ 0..) => Ok(number as u64),
            reply => Err(reply.into_error()),
        }
    }

    /// Converts an unexpected reply: to [`CallError::Unavailable`] if a retry may succeed.
    pub fn into_error(self) -> CallError {
        let Self::Error(text) = self else {
            return CallError::Failed(format!("unexpected reply {self:?}"));
        };
        match text.split(' ').next() {
            Some("TIMEOUT" | "OVERLOADED" | "LOADING" | "READONLY" | "UNKNOWN") => {
                CallError::Unavailable(text.into())
            }
            Some("ERR" | "NOAUTH" | "TOOOLD") => CallError::Invalid(text.into()),
            _ => CallError::Failed(text.into()),
        }
    }
}

pub(super) enum ParseError {
    Incomplete,
    Malformed,
}

/// Parses the reply at the start of `bytes`, and returns it with its length, or `None` if it is incomplete.
///
/// # Errors
///
/// [`CallError::Failed`] if the bytes are not RESP 2.
pub fn parse_reply(bytes: &[u8]) -> CallResult<Option<(Reply<'_>, usize)>> {
    run_parser(bytes, |rest| split_reply(rest, 0))
}

/// Returns what `split` takes from the start of `bytes`, and its length.
pub(super) fn run_parser<'a, T>(
    bytes: &'a [u8],
    split: impl FnOnce(&mut &'a [u8]) -> Result<T, ParseError>,
) -> CallResult<Option<(T, usize)>> {
    let mut rest = bytes;
    match split(&mut rest) {
        Ok(reply) => Ok(Some((reply, bytes.len() - rest.len()))),
        Err(ParseError::Incomplete) => Ok(None),
        Err(ParseError::Malformed) => Err(CallError::Failed(format!(
            "malformed reply \"{}\"",
            bytes[..bytes.len().min(64)].escape_ascii()
        ))),
    }
}

pub(super) fn split_reply<'a>(rest: &mut &'a [u8], depth: usize) -> Result<Reply<'a>, ParseError> {
    let line_bytes = rest.iter().position(|&byte| byte == b'\n').ok_or(ParseError::Incomplete)?;
    let [kind, line @ .., b'\r'] = &rest[..line_bytes] else { return Err(ParseError::Malformed) };
    *rest = &rest[line_bytes + 1..];
    let parse_text = || std::str::from_utf8(line).map_err(|_| ParseError::Malformed);
    let parse_integer = || atoi::atoi::<i64>(line).ok_or(ParseError::Malformed);
    match kind {
        b'+' => parse_text().map(Reply::Simple),
        b'-' => parse_text().map(Reply::Error),
        b':' => parse_integer().map(Reply::Integer),
        b'$' | b'*' => {
            let Ok(length) = usize::try_from(parse_integer()?) else { return Ok(Reply::Null) };
            if *kind == b'$' {
                let bytes = rest.split_off(..length + 2).ok_or(ParseError::Incomplete)?;
                return bytes.strip_suffix(b"\r\n").map(Reply::Bulk).ok_or(ParseError::Malformed);
            } else if depth == MAX_ARRAY_DEPTH {
                return Err(ParseError::Malformed);
            }
            let start = *rest;
            (0..length).try_for_each(|_| split_reply(rest, depth + 1).map(drop))?;
            Ok(Reply::Array(Elements { count: length, bytes: &start[..start.len() - rest.len()] }))
        }
        _ => Err(ParseError::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_a_reply_only_once_it_is_whole() {
        let bytes = b"*3\r\n:-9\r\n*2\r\n$4\r\na\r\nb\r\n$-1\r\n-ERR x\r\n+NEXT\r\n";
        let Some((Reply::Array(mut elements), length)) = parse_reply(bytes).unwrap() else {
            panic!()
        };
        assert_eq!(&bytes[length..], b"+NEXT\r\n");
        assert_eq!(elements.next(), Some(Reply::Integer(-9)));
        let Some(Reply::Array(inner)) = elements.next() else { panic!() };
        assert_eq!(Vec::from_iter(inner), [Reply::Bulk(b"a\r\nb"), Reply::Null]);
        assert_eq!(Vec::from_iter(elements), [Reply::Error("ERR x")]);
        assert!((0..length).all(|end| parse_reply(&bytes[..end]) == Ok(None)));
        for malformed in ["?\r\n", ":x\r\n", "+OK\n", "$1\r\nabc\r\n", &"*1\r\n".repeat(100)] {
            assert!(parse_reply(malformed.as_bytes()).is_err(), "{malformed:?}");
        }
    }
}
