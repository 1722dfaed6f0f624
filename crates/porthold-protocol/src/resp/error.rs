//! Converts the text of an error reply back to an [`Error`].

use std::str::FromStr;

use porthold_core::{Error, Lsn};

/// Returns the error whose text is `text`. Every `ERR` is [`Error::Invalid`]. A text of no known form
/// is [`Error::Unknown`], because it does not prove that the command had no effect.
pub fn parse_error(text: &str) -> Error {
    parse_known_error(text).unwrap_or_else(|| Error::Unknown(format!("reply {text:?}")))
}

fn parse_known_error(text: &str) -> Option<Error> {
    let (kind, detail) = text.split_once(' ').unwrap_or((text, ""));
    let parse_lsn = |key| parse_field(detail, key).map(Lsn);
    Some(match kind {
        "TIMEOUT" => {
            let (start, _) = detail.rsplit_once(match detail.ends_with(')') {
                true => " cause=",
                false => " need_lsn=",
            })?;
            let lsns = &detail[start.len()..];
            let [need_lsn, have_lsn] =
                ["need_lsn=", "have_lsn="].map(|key| Lsn(parse_field(lsns, key).unwrap_or(0)));
            let waiting_on = start.strip_prefix("waiting_on=")?.into();
            Error::Timeout { waiting_on, need_lsn, have_lsn }
        }
        "OVERLOADED" if detail.contains("commit_id_budget") => Error::IdBudgetFull,
        "OVERLOADED" => {
            Error::Overloaded { retry_after_ms: parse_field(detail, "retry_after_ms=")? }
        }
        "LOADING" => Error::Unavailable(detail.into()),
        "TOOOLD" => Error::TooOld { lsn: parse_lsn("lsn=")?, horizon: parse_lsn("horizon=")? },
        "CONFLICT" => Error::Conflict {
            operation: parse_field(detail, "operation=")?,
            lsn: parse_lsn("lsn=")?,
        },
        "READONLY" => Error::ReadOnly {
            primary: parse_field(detail, "primary=").filter(|address| address != "none"),
        },
        "UNKNOWN" => Error::Unknown(detail.into()),
        "EXPIRED" => Error::Expired(detail.into()),
        "NOAUTH" => Error::Unauthorized(detail.into()),
        "ERR" => Error::Invalid(detail.into()),
        _ => return None,
    })
}

fn parse_field<T: FromStr>(text: &str, key: &str) -> Option<T> {
    text.split(' ').find_map(|field| field.strip_prefix(key))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use porthold_core::Epoch;

    use super::*;

    #[test]
    fn restores_every_kind_of_error() {
        let behind =
            Error::Timeout { waiting_on: "page-1".into(), need_lsn: Lsn(9), have_lsn: Lsn(6) };
        for error in [
            Error::from_no_reply("log", Lsn(0), Some(behind.to_string())),
            behind,
            Error::Overloaded { retry_after_ms: 20 },
            Error::IdBudgetFull,
            Error::Unavailable("the node is starting".into()),
            Error::TooOld { lsn: Lsn(1), horizon: Lsn(9) },
            Error::Conflict { operation: 2, lsn: Lsn(9) },
            Error::ReadOnly { primary: Some("10.0.0.5:7000".into()) },
            Error::ReadOnly { primary: None },
            Error::Unknown("no reply".into()),
            Error::Expired("since=1".into()),
            Error::Unauthorized("the token is wrong".into()),
            Error::Invalid("page=7".into()),
        ] {
            assert_eq!(parse_error(&error.to_string()), error);
        }
    }

    #[test]
    fn leaves_the_outcome_open_after_fencing_or_an_unknown_text() {
        for text in [&Error::Fenced { epoch: Epoch(3) }.to_string(), "", "NEWKIND", "CONFLICT"] {
            assert!(matches!(parse_error(text), Error::Unknown(_)), "{text:?}");
        }
    }
}
