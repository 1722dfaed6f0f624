//! Typed access to a request's arguments, with errors that name the parameter and the value.

use std::time::Duration;

use porthold_core::{Error, Lsn, PageId, Result};
use porthold_protocol::resp::Arguments;

use crate::limits::MAX_TIMEOUT;

/// The timeout of a command that names none.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(1);
/// The reply repeats the tag as a RESP integer, which is signed.
const MAX_TAG: u64 = i64::MAX as u64;
const MAX_QUOTED_BYTES: usize = 64;
const MAX_KEYWORD_BYTES: usize = 16;

/// An argument in upper case, for matching. One longer than any keyword is empty.
pub(crate) struct Keyword {
    bytes: [u8; MAX_KEYWORD_BYTES],
    length: usize,
}

impl Keyword {
    #[inline]
    pub(crate) fn new(argument: &[u8]) -> Self {
        let argument = if argument.len() <= MAX_KEYWORD_BYTES { argument } else { &[] };
        let mut bytes = [0; MAX_KEYWORD_BYTES];
        for (target, source) in bytes.iter_mut().zip(argument) {
            *target = source.to_ascii_uppercase();
        }
        Self { bytes, length: argument.len() }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Returns the start of `argument`, escaped and quoted for an error message.
pub(crate) fn quote_argument(argument: &[u8]) -> String {
    let ellipsis = if argument.len() > MAX_QUOTED_BYTES { "..." } else { "" };
    format!("'{}{ellipsis}'", argument[..argument.len().min(MAX_QUOTED_BYTES)].escape_ascii())
}

/// Returns the error for an `argument` of `parameter` that is not the `expected` kind of value.
#[cold]
pub(crate) fn reject_argument(parameter: &str, argument: &[u8], expected: &str) -> Error {
    Error::Invalid(format!("{parameter}={} is not {expected}", quote_argument(argument)))
}

/// Fails if `value`, which `parameter` names, is above `limit`.
#[inline]
pub(crate) fn check_limit(parameter: &str, value: u64, limit: u64) -> Result<()> {
    if value > limit {
        return Err(Error::Invalid(format!("{parameter}={value} exceeds limit={limit}")));
    }
    Ok(())
}

/// Fails unless the database has `page`.
#[inline]
pub(crate) fn check_page(page: u64, page_count: u64) -> Result<PageId> {
    if page >= page_count {
        return Err(Error::Invalid(format!("page={page} is not below page_count={page_count}")));
    }
    Ok(PageId(page))
}

/// Fails if `timeout_ms` is above `MAX_TIMEOUT`.
#[inline]
pub(crate) fn convert_timeout(timeout_ms: u64) -> Result<Duration> {
    check_limit("timeout_ms", timeout_ms, MAX_TIMEOUT.as_millis() as u64)?;
    Ok(Duration::from_millis(timeout_ms))
}

/// Stores an option's value, and fails if the command already gave one.
#[inline]
pub(crate) fn set_option<T>(option: &mut Option<T>, parameter: &str, value: T) -> Result<()> {
    match option.replace(value) {
        None => Ok(()),
        Some(_) => Err(Error::Invalid(format!("{parameter} is given twice"))),
    }
}

/// Accepts leading zeros, which `redis-benchmark` puts in its random numbers. Unlike `atoi`,
/// it rejects a sign and trailing bytes, and unlike `str::parse` it needs no UTF-8 check.
#[inline]
fn parse_u64(argument: &[u8]) -> Option<u64> {
    let parse_digit = |byte: &u8| byte.is_ascii_digit().then(|| u64::from(byte - b'0'));
    // Up to 19 digits cannot overflow.
    let (head, tail) = argument.split_at_checked(argument.len().clamp(1, 19))?;
    let value = head.iter().try_fold(0, |value, byte| Some(value * 10 + parse_digit(byte)?))?;
    tail.iter()
        .try_fold(value, |value, byte| value.checked_mul(10)?.checked_add(parse_digit(byte)?))
}

#[cold]
fn reject_missing_argument(parameter: &str) -> Error {
    Error::Invalid(format!("wrong number of arguments: {parameter} is missing"))
}

/// Takes typed values from [`Arguments`].
pub(crate) trait TypedArguments<'a>: Iterator<Item = &'a [u8]> + Clone {
    /// Takes the request's tag, if it has one, and its command's name. An empty request has neither.
    #[inline]
    fn take_command(&mut self) -> Result<Option<(Option<u64>, &'a [u8])>> {
        let Some(name) = self.next() else { return Ok(None) };
        if !name.eq_ignore_ascii_case(b"TAG") {
            return Ok(Some((None, name)));
        }
        let argument = self.clone().next().unwrap_or_default();
        match (self.take_u64("tag"), self.next()) {
            (Ok(tag @ ..=MAX_TAG), Some(name)) => Ok(Some((Some(tag), name))),
            _ => Err(Error::Invalid(format!(
                "Protocol error: tag={} is not a number up to {MAX_TAG} followed by a command",
                quote_argument(argument)
            ))),
        }
    }

    #[inline]
    fn take_bytes(&mut self, parameter: &str) -> Result<&'a [u8]> {
        self.next().ok_or_else(|| reject_missing_argument(parameter))
    }

    #[inline(always)]
    fn take_u64(&mut self, parameter: &str) -> Result<u64> {
        let argument = self.take_bytes(parameter)?;
        parse_u64(argument)
            .ok_or_else(|| reject_argument(parameter, argument, "an unsigned 64-bit integer"))
    }

    fn take_i64(&mut self, parameter: &str) -> Result<i64> {
        self.take_parsed(parameter, "a signed 64-bit integer", str::parse)
    }

    fn take_parsed<T, E>(
        &mut self,
        parameter: &str,
        expected: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T> {
        let argument = self.take_bytes(parameter)?;
        (str::from_utf8(argument).ok().and_then(|text| parse(text).ok()))
            .ok_or_else(|| reject_argument(parameter, argument, expected))
    }

    #[inline]
    fn take_usize(&mut self, parameter: &str) -> Result<usize> {
        self.take_u64(parameter).map(|value| usize::try_from(value).unwrap_or(usize::MAX))
    }

    #[inline]
    fn take_lsn(&mut self) -> Result<Lsn> {
        self.take_u64("lsn").map(Lsn)
    }

    #[inline]
    fn take_page(&mut self, page_count: u64) -> Result<PageId> {
        check_page(self.take_u64("page")?, page_count)
    }

    #[inline]
    fn take_timeout(&mut self) -> Result<Duration> {
        convert_timeout(self.take_u64("timeout_ms")?)
    }

    /// Fails if any argument is left.
    #[inline]
    fn expect_end(&self) -> Result<()> {
        self.clone().next().map_or(Ok(()), |argument| {
            let argument = quote_argument(argument);
            Err(Error::Invalid(format!("wrong number of arguments: {argument} is unexpected")))
        })
    }
}

impl<'a> TypedArguments<'a> for Arguments<'a> {}
