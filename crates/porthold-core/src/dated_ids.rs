//! The two forms of commit id that state their own age, and so need no budget.

use uuid::{Builder, Uuid};

use crate::{Error, Lsn, Result, WallClock};

/// Starts an id of the form `since-lsn:LSN:SUFFIX`.
const LSN_ID_PREFIX: &str = "since-lsn:";

/// Returns a UUIDv7 of the current time.
///
/// Its random bits come from the kernel. With the `uuid` crate's feature `fast-rng`, which any
/// crate of an application may enable, `Uuid::now_v7` repeats its results in forked processes.
///
/// # Panics
///
/// If the operating system has no source of random bytes.
pub fn create_uuid_v7() -> Uuid {
    let mut random_bytes = [0; 10];
    getrandom::fill(&mut random_bytes).expect("the operating system has random bytes");
    let unix_ms = WallClock::read_system_unix_ms();
    Builder::from_unix_timestamp_millis(unix_ms, &random_bytes).into_uuid()
}

/// Returns the commit id `since-lsn:LSN:SUFFIX`, which needs no budget and no clock.
///
/// `lsn` is a recent LSN from a reply, and `suffix` makes the id unique. Store the whole id for a
/// resend: with another `lsn` it is another id.
pub fn format_lsn_id(lsn: Lsn, suffix: &[u8]) -> Vec<u8> {
    [format!("{LSN_ID_PREFIX}{lsn}:").as_bytes(), suffix].concat()
}

/// Returns the LSN in a result of [`format_lsn_id`], or `None` for an id without its prefix.
///
/// # Errors
///
/// [`Error::Invalid`] if `id` has the prefix, but no LSN or no suffix.
pub fn parse_lsn_id(id: &[u8]) -> Result<Option<Lsn>> {
    let Some(remainder) = id.strip_prefix(LSN_ID_PREFIX.as_bytes()) else { return Ok(None) };
    let digit_count = remainder.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (digits, remainder) = remainder.split_at(digit_count);
    let lsn = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
    match (lsn, remainder) {
        (Some(lsn), [b':', _, ..]) => Ok(Some(Lsn(lsn))),
        _ => Err(Error::Invalid(format!(
            "a commit id that starts with {LSN_ID_PREFIX} must be {LSN_ID_PREFIX}LSN:SUFFIX, with \
             a decimal LSN and a suffix that is not empty"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_lsn_of_an_id_and_refuses_a_malformed_one() {
        assert_eq!(format_lsn_id(Lsn(77), b"a:1"), b"since-lsn:77:a:1");
        assert_eq!(parse_lsn_id(b"since-lsn:77:a:1"), Ok(Some(Lsn(77))));
        assert_eq!(parse_lsn_id(b"since-lsn:0:\xFF"), Ok(Some(Lsn(0))));
        assert_eq!(parse_lsn_id(b"lsn:77:a"), Ok(None));
        for remainder in ["", "77", "77:", ":a", "+7:a", "7a:b", "18446744073709551616:a"] {
            let result = parse_lsn_id(format!("since-lsn:{remainder}").as_bytes());
            assert!(matches!(result, Err(Error::Invalid(_))), "{remainder:?} gave {result:?}");
        }
    }
}
