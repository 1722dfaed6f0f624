//! Parses the replies to tagged requests. The reply to a read takes a single pass.

use porthold_core::Lsn;

use super::reply::{ParseError, Reply, run_parser, split_reply};
use crate::CallResult;

/// The position of one slice in the reply to a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceSpan {
    /// The LSN of the last commit that changed the page.
    pub page_lsn: Lsn,
    /// The offset of the slice's bytes from the start of the tagged reply.
    pub start: u32,
    /// The offset past its last byte.
    pub end: u32,
}

/// What follows the tag of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaggedBody<'a> {
    /// An array that starts with an integer: the reply to a read at this LSN.
    Read(Lsn),
    /// Any other reply.
    Other(Reply<'a>),
}

/// One message on a connection that carries only tagged requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaggedReply<'a> {
    /// The reply to the request with this tag.
    Tagged(u64, TaggedBody<'a>),
    /// An error without a tag, after which the connection closes.
    Closing(&'a str),
}

/// Parses the reply at the start of `bytes`, and returns it with its length, or `None` if it is
/// incomplete. For [`TaggedBody::Read`], the contents of `spans` are replaced by its slices.
///
/// # Errors
///
/// [`CallError::Failed`](crate::CallError::Failed) if the bytes are neither a tagged reply nor an error.
#[inline]
pub fn parse_tagged_reply<'a>(
    bytes: &'a [u8],
    spans: &mut Vec<SliceSpan>,
) -> CallResult<Option<(TaggedReply<'a>, usize)>> {
    run_parser(bytes, |rest| {
        if rest.first() == Some(&b'-')
            && let Reply::Error(text) = split_reply(rest, 0)?
        {
            return Ok(TaggedReply::Closing(text));
        }
        let tag = split_number(rest, b"*2\r\n:")?;
        let body = *rest;
        let element_count = if rest.first() == Some(&b'*') { split_number(rest, b"*")? } else { 0 };
        if element_count == 0 || rest.first() != Some(&b':') {
            *rest = body;
            return Ok(TaggedReply::Tagged(tag, TaggedBody::Other(split_reply(rest, 1)?)));
        }
        let lsn = Lsn(split_number(rest, b":")?);
        spans.clear();
        for _ in 1..element_count {
            let page_lsn = Lsn(split_number(rest, b"*2\r\n:")?);
            let length = split_number(rest, b"$")?;
            let start = (bytes.len() - rest.len()) as u64;
            let end = u32::try_from(start + length).map_err(|_| ParseError::Malformed)?;
            rest.split_off(..length as usize).ok_or(ParseError::Incomplete)?;
            split_prefix(rest, b"\r\n")?;
            spans.push(SliceSpan { page_lsn, start: start as u32, end });
        }
        Ok(TaggedReply::Tagged(tag, TaggedBody::Read(lsn)))
    })
}

#[inline]
fn split_prefix<const N: usize>(rest: &mut &[u8], prefix: &[u8; N]) -> Result<(), ParseError> {
    match rest.split_first_chunk() {
        Some((start, tail)) if start == prefix => *rest = tail,
        _ if prefix.starts_with(rest) => return Err(ParseError::Incomplete),
        _ => return Err(ParseError::Malformed),
    }
    Ok(())
}

/// Takes `prefix`, a decimal number below 2^63 and the line's end.
#[inline]
fn split_number<const N: usize>(rest: &mut &[u8], prefix: &[u8; N]) -> Result<u64, ParseError> {
    const MAX_DIGITS: usize = 19;
    split_prefix(rest, prefix)?;
    let (mut number, mut digit_count) = (0_u64, 0);
    for digit in rest.iter().take(MAX_DIGITS).take_while(|byte| byte.is_ascii_digit()) {
        (number, digit_count) = (number * 10 + u64::from(digit - b'0'), digit_count + 1);
    }
    *rest = &rest[digit_count..];
    split_prefix(rest, b"\r\n")?;
    if digit_count == 0 || number >> 63 != 0 { Err(ParseError::Malformed) } else { Ok(number) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_a_read_only_once_it_is_whole() {
        let bytes =
            b"*2\r\n:7\r\n*3\r\n:90\r\n*2\r\n:80\r\n$4\r\na\r\nb\r\n*2\r\n:0\r\n$0\r\n\r\n*2";
        let mut spans = Vec::new();
        let (reply, length) = parse_tagged_reply(bytes, &mut spans).unwrap().unwrap();
        assert_eq!(reply, TaggedReply::Tagged(7, TaggedBody::Read(Lsn(90))));
        assert_eq!(length, bytes.len() - 2);
        let slices = spans
            .iter()
            .map(|span| (span.page_lsn, &bytes[span.start as usize..span.end as usize]));
        assert_eq!(Vec::from_iter(slices), [(Lsn(80), &b"a\r\nb"[..]), (Lsn(0), b"")]);
        assert!((0..length).all(|end| parse_tagged_reply(&bytes[..end], &mut spans) == Ok(None)));
    }

    #[test]
    fn tells_other_replies_from_closing_errors_and_malformed_bytes() {
        let parse = |text: &'static str| {
            parse_tagged_reply(text.as_bytes(), &mut Vec::new()).map(|parsed| parsed.unwrap().0)
        };
        let refusal = TaggedBody::Other(Reply::Error("ERR x"));
        assert_eq!(parse("*2\r\n:1\r\n-ERR x\r\n"), Ok(TaggedReply::Tagged(1, refusal)));
        assert_eq!(parse("-ERR x\r\n"), Ok(TaggedReply::Closing("ERR x")));
        for text in [
            "+OK\r\n",
            "*2\r\n:-1\r\n+OK\r\n",
            "*2\r\n:\r\n+OK\r\n",
            "*2\r\n:9223372036854775808\r\n+OK\r\n",
            "*2\r\n:1\r\n*2\r\n:9\r\n:9\r\n",
            "*2\r\n:1\r\n*2\r\n:9\r\n*2\r\n:9\r\n$1\r\nab\r\n",
            "*2\r\n:1\r\n*2\r\n:9\r\n*2\r\n:9\r\n$4294967296\r\n",
        ] {
            assert!(parse(text).is_err(), "{text:?}");
        }
    }
}
