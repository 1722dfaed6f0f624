//! Durations and sizes, as every file, option and command accepts them.
//!
//! A unit with two common meanings is refused. See `journal/design/units-and-tls-default.md`.

use std::time::Duration;

use bytesize::ByteSize;

/// Parses a duration such as `250ms`, `5min` or `1h 30m`.
///
/// # Errors
///
/// A message that names `text`, if it is malformed or ambiguous.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // `humantime` reads `M` as months, and joins the digits of `1 30s`.
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("the unit M in {text:?} is ambiguous; write min or months"));
    }
    let is_numeric = |character: char| character.is_ascii_digit() || character == '.';
    let words = Vec::from_iter(text.split_whitespace());
    if words.windows(2).any(|pair| pair[0].ends_with(is_numeric) && pair[1].starts_with(is_numeric))
    {
        return Err(format!("{text:?} is ambiguous; give each number a unit, as in \"1min 30s\""));
    }
    humantime::parse_duration(text)
        .map_err(|error| format!("{text:?} is not a duration such as 250ms or 2min: {error}"))
}

/// Parses a size such as `4GiB`, `48 GB` or `1048576`.
///
/// # Errors
///
/// A message that names `text`, if it is malformed or ambiguous.
pub fn parse_size(text: &str) -> Result<ByteSize, String> {
    let size = text.parse::<ByteSize>()?;
    let unit = text.trim().trim_start_matches(|character: char| !character.is_alphabetic());
    let meanings = match unit.as_bytes() {
        [] if text.contains('.') => {
            return Err(format!("{text:?} is ambiguous; a fraction needs a unit, such as GiB"));
        }
        [] | [b'B' | b'b'] => return Ok(size),
        [_] => "decimal or binary",
        [b'A'..=b'Z', .., b'b'] => "bits or bytes",
        _ => return Ok(size),
    };
    let prefix = unit[..1].to_ascii_uppercase();
    Err(format!(
        "the unit {unit} in {text:?} is ambiguous ({meanings}); write {prefix}iB or {prefix}B"
    ))
}

/// For `#[serde(with = ...)]` on a `Duration` or an `Option<Duration>`.
pub mod serde_duration {
    use std::time::Duration;

    pub use humantime_serde::serialize;
    use serde::de::{Deserialize, Deserializer, Error};

    /// Deserializes a string with [`parse_duration`](super::parse_duration).
    ///
    /// # Errors
    ///
    /// If the value is not a string, or as `parse_duration`.
    pub fn deserialize<'de, D: Deserializer<'de>, T: From<Duration>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text = String::deserialize(deserializer)?;
        super::parse_duration(&text).map(T::from).map_err(D::Error::custom)
    }
}

/// For `#[serde(with = ...)]` on a `ByteSize`. An `Option<ByteSize>` can use `deserialize`.
pub mod serde_size {
    use bytesize::ByteSize;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a size such as \"4GiB\", or a number of bytes")]
    enum Size {
        Bytes(u64),
        Text(String),
    }

    /// As [`serialize`], for an optional size.
    ///
    /// # Errors
    ///
    /// Those of `serializer`.
    pub fn serialize_option<S: Serializer>(
        size: &Option<ByteSize>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match size {
            Some(size) => serialize(size, serializer),
            None => serializer.serialize_none(),
        }
    }

    /// Writes a size exactly. `ByteSize` alone rounds it to one decimal.
    ///
    /// # Errors
    ///
    /// Those of `serializer`.
    pub fn serialize<S: Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
        let (shift, unit) = [(30, "GiB"), (20, "MiB"), (10, "KiB")]
            .into_iter()
            .find(|(shift, _)| size.0.trailing_zeros() >= *shift)
            .unwrap_or((0, "B"));
        serializer.collect_str(&format_args!("{}{unit}", size.0 >> shift))
    }

    /// Deserializes a number of bytes, or a string with [`parse_size`](super::parse_size).
    ///
    /// # Errors
    ///
    /// If the value has another type, or as `parse_size`.
    pub fn deserialize<'de, D: Deserializer<'de>, T: From<ByteSize>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match Size::deserialize(deserializer)? {
            Size::Bytes(bytes) => Ok(ByteSize(bytes).into()),
            Size::Text(text) => super::parse_size(&text).map(T::from).map_err(D::Error::custom),
        }
    }
}
