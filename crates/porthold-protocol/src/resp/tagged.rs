//! Parses the replies to tagged requests.

use super::reply::{ParseError, Reply, run_parser, split_reply};
use crate::CallResult;

/// One message on a connection that carries only tagged requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaggedReply<'a> {
    /// The reply to the request with this tag.
    Tagged(u64, Reply<'a>),
    /// An error without a tag, after which the connection closes.
    Closing(&'a str),
}

/// Parses the reply at the start of `bytes`, and returns it with its length, or `None` if it is
/// incomplete.
///
/// # Errors
///
/// [`CallError::Failed`](crate::CallError::Failed) if the bytes are neither a tagged reply nor an error.
#[inline]
pub fn parse_tagged_reply(bytes: &[u8]) -> CallResult<Option<(TaggedReply<'_>, usize)>> {
    run_parser(bytes, |rest| {
        if rest.first() == Some(&b'-')
            && let Reply::Error(text) = split_reply(rest, 0)?
        {
            return Ok(TaggedReply::Closing(text));
        }
        let tag = split_number(rest, b"*2\r\n:")?;
        // The reply to a packed read takes the short path.
        if !matches!(rest, [b'$', b'0'..=b'9', ..]) {
            return Ok(TaggedReply::Tagged(tag, split_reply(rest, 1)?));
        }
        // Its offsets have 32 bits, so a longer one is refused before it is buffered.
        let length = u32::try_from(split_number(rest, b"$")?).map_err(|_| ParseError::Malformed)?;
        let bytes = rest.split_off(..length as usize).ok_or(ParseError::Incomplete)?;
        split_prefix(rest, b"\r\n")?;
        Ok(TaggedReply::Tagged(tag, Reply::Bulk(bytes)))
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
#[inline(always)]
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
        let bytes = b"*2\r\n:7\r\n$4\r\na\r\nb\r\n*2";
        let (reply, length) = parse_tagged_reply(bytes).unwrap().unwrap();
        assert_eq!(reply, TaggedReply::Tagged(7, Reply::Bulk(b"a\r\nb")));
        assert_eq!(length, bytes.len() - 2);
        assert!((0..length).all(|end| parse_tagged_reply(&bytes[..end]) == Ok(None)));
    }

    #[test]
    fn tells_other_replies_from_closing_errors_and_malformed_bytes() {
        let parse = |text: &'static str| {
            parse_tagged_reply(text.as_bytes()).map(|parsed| parsed.unwrap().0)
        };
        let refusal = Reply::Error("ERR x");
        assert_eq!(parse("*2\r\n:1\r\n-ERR x\r\n"), Ok(TaggedReply::Tagged(1, refusal)));
        assert_eq!(parse("-ERR x\r\n"), Ok(TaggedReply::Closing("ERR x")));
        for text in [
            "+OK\r\n",
            "*2\r\n:-1\r\n+OK\r\n",
            "*2\r\n:\r\n+OK\r\n",
            "*2\r\n:9223372036854775808\r\n+OK\r\n",
            "*2\r\n:1\r\n$1\r\nab\r\n",
            "*2\r\n:1\r\n$4294967296\r\n",
            "*2\r\n:1\r\n$9223372036854775808\r\n",
        ] {
            assert!(parse(text).is_err(), "{text:?}");
        }
    }
}
