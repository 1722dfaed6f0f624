//! Varints and records, as in sections 1.6 and 2.1 of <https://sqlite.org/fileformat2.html>.

use std::cmp::Ordering;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

impl Value<'_> {
    /// Compares as an ascending index column with the `BINARY` collation does.
    pub(super) fn compare(self, other: Value<'_>) -> Ordering {
        match (self, other) {
            (Self::Integer(left), Value::Integer(right)) => left.cmp(&right),
            (Self::Integer(left), Value::Real(right)) => (left as f64).total_cmp(&right),
            (Self::Real(left), Value::Integer(right)) => left.total_cmp(&(right as f64)),
            (Self::Real(left), Value::Real(right)) => left.total_cmp(&right),
            (Self::Text(left), Value::Text(right)) | (Self::Blob(left), Value::Blob(right)) => {
                left.cmp(right)
            }
            _ => self.get_type_rank().cmp(&other.get_type_rank()),
        }
    }

    fn get_type_rank(self) -> u8 {
        match self {
            Self::Null => 0,
            Self::Integer(_) | Self::Real(_) => 1,
            Self::Text(_) => 2,
            Self::Blob(_) => 3,
        }
    }
}

/// Removes a varint from the start of `input`.
pub(super) fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *input.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*input.split_off_first()?))
}

/// Returns the values of a record, up to the first that is invalid or not wholly in `payload`.
pub(super) fn decode_record(payload: &[u8]) -> impl Iterator<Item = Value<'_>> {
    let (mut serial_types, mut body) = split_record(payload).unwrap_or_default();
    std::iter::from_fn(move || take_value(take_varint(&mut serial_types)?, &mut body)).fuse()
}

fn split_record(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    let header_length = take_varint(&mut &*payload)?;
    let (mut header, body) = payload.split_at_checked(header_length.try_into().ok()?)?;
    take_varint(&mut header)?;
    Some((header, body))
}

fn take_value<'a>(serial_type: u64, body: &mut &'a [u8]) -> Option<Value<'a>> {
    let length = match serial_type {
        0 | 8 | 9 => 0,
        1..=4 => serial_type,
        5 => 6,
        6 | 7 => 8,
        10 | 11 => return None,
        _ => (serial_type - 12) / 2,
    };
    let bytes = body.split_off(..usize::try_from(length).ok()?)?;
    Some(match serial_type {
        0 => Value::Null,
        1..=6 => {
            let high_byte = i64::from(bytes[0].cast_signed());
            Value::Integer(
                bytes[1..].iter().fold(high_byte, |value, &byte| value << 8 | i64::from(byte)),
            )
        }
        7 => Value::Real(f64::from_be_bytes(bytes.try_into().ok()?)),
        8 => Value::Integer(0),
        9 => Value::Integer(1),
        _ if serial_type.is_multiple_of(2) => Value::Blob(bytes),
        _ => Value::Text(bytes),
    })
}
