//! The text of the token files. What `porthold credentials` writes is invalid if it is truncated.

use super::certificates::ParseResult;
use super::{Access, Credentials};

const MIN_TOKEN_BYTES: usize = 16;
/// Starts a generated token. It is shorter than [`MIN_TOKEN_BYTES`], so no truncation can remove it.
const GENERATED_PREFIX: &str = "porthold_";
const GENERATED_TOKEN_BYTES: usize = GENERATED_PREFIX.len() + 64;
/// The first and the last line of a generated list. It is blank, since release 0.5.0 skips no other line.
const BOUNDARY_LINE: &str = "\t";

impl Credentials {
    /// Returns the token that consists of `random_bits`.
    pub fn format_token(random_bits: [u128; 2]) -> String {
        format!("{GENERATED_PREFIX}{:032x}{:032x}", random_bits[0], random_bits[1])
    }

    /// Returns the text of [`Self::ACCEPTED_TOKENS_FILE`] with the token lines among `lines`.
    pub fn format_accepted_tokens<'a>(lines: impl IntoIterator<Item = &'a str>) -> String {
        let lines = lines.into_iter().filter(|line| !line.trim().is_empty());
        Vec::from_iter([BOUNDARY_LINE].into_iter().chain(lines).chain([BOUNDARY_LINE])).join("\n")
    }
}

fn decode_text(bytes: &[u8]) -> ParseResult<&str> {
    Ok(str::from_utf8(bytes)?.trim_start_matches('\u{feff}'))
}

fn parse_token(token: &str) -> ParseResult<String> {
    if token.len() < MIN_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(
            format!("a token is at least {MIN_TOKEN_BYTES} printable ASCII characters").into()
        );
    }
    if let Some(digits) = token.strip_prefix(GENERATED_PREFIX)
        && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
        && token.len() < GENERATED_TOKEN_BYTES
    {
        let length = token.len();
        return Err(format!(
            "a token is truncated to length={length} of {GENERATED_TOKEN_BYTES} characters"
        )
        .into());
    }
    Ok(token.to_owned())
}

pub(super) fn parse_token_file(bytes: &[u8]) -> ParseResult<String> {
    parse_token(decode_text(bytes)?.trim())
}

pub(super) fn parse_accepted_tokens(bytes: &[u8]) -> ParseResult<Vec<(Access, String)>> {
    if bytes.is_empty() {
        return Err(
            "the file is truncated to 0 bytes: to list no token, delete it or write a line break"
                .into(),
        );
    }
    let text = decode_text(bytes)?;
    let mut lines = text.lines();
    if lines.next() == Some(BOUNDARY_LINE) && !lines.any(|line| line == BOUNDARY_LINE) {
        return Err("the file is truncated: its first line is one tab, and no later line is".into());
    }
    let parse_line = |line: &str| match line.split_once(' ') {
        Some(("read-write", token)) => Ok((Access::ReadWrite, parse_token(token)?)),
        Some(("read-only", token)) => Ok((Access::ReadOnly, parse_token(token)?)),
        _ => Err("each line must be `read-write TOKEN` or `read-only TOKEN`".into()),
    };
    text.lines().map(str::trim).filter(|line| !line.is_empty()).map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_every_truncation_of_a_generated_file() {
        let token = Credentials::format_token([1, 2]);
        assert_eq!(parse_token_file(token.as_bytes()).unwrap(), token);
        for length in 0..token.len() {
            assert!(parse_token_file(&token.as_bytes()[..length]).is_err(), "length={length}");
        }

        let line = format!("read-only {token}");
        let text = Credentials::format_accepted_tokens([&*line, "read-write 0123456789abcdef01"]);
        assert_eq!(parse_accepted_tokens(text.as_bytes()).unwrap().len(), 2);
        for length in 0..text.len() {
            assert!(parse_accepted_tokens(&text.as_bytes()[..length]).is_err(), "length={length}");
        }
    }

    /// The previous release must start with the file after a rollback.
    #[test]
    fn generated_list_has_only_token_lines_and_blank_lines() {
        let line = "read-write 0123456789abcdef01";
        assert_eq!(Credentials::format_accepted_tokens([line]).trim(), line);
    }
}
