//! The binary argument and reply of `PAGE.READ PACKED`, which save both ends the decimal numbers.
//! Integers are little-endian. See `docs/reference/protocol.md`.

use porthold_core::{Error, Lsn, PageId, Result};

use super::RespBuffer;

const COMMAND_WORDS: &[u8] = b"$9\r\nPAGE.READ\r\n$6\r\nPACKED\r\n";
const REQUEST_HEADER_BYTES: usize = 24;
const REQUEST_SLICE_BYTES: usize = 16;
const REPLY_HEADER_BYTES: usize = 12;
const REPLY_SLICE_BYTES: usize = 12;

/// The LSN at which a read takes place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackedPosition {
    /// As `LATEST`.
    Latest,
    /// As `MIN`.
    Min(Lsn),
    /// As `AT`.
    At(Lsn),
}

impl PackedPosition {
    /// Returns whether a snapshot at `lsn` may serve this position, for a session that has seen `token`.
    /// Every client checks each snapshot with it, from a reply or from shared memory (promise P3).
    #[inline]
    pub fn accepts_lsn(self, lsn: Lsn, token: Lsn) -> bool {
        match self {
            Self::Latest => lsn >= token,
            Self::Min(min_lsn) => lsn >= min_lsn.max(token),
            Self::At(exact_lsn) => lsn == exact_lsn,
        }
    }
}

/// How a read treats its misses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadMode {
    /// The node may read ahead of them.
    #[default]
    Ordinary = 0,
    /// The node loads no other page, since the caller prefetches for itself.
    WithoutReadahead = 1,
    /// As `WithoutReadahead`, at the lowest priority.
    Prefetch = 2,
}

/// The options of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedRead {
    /// Its position.
    pub position: PackedPosition,
    /// How it treats misses.
    pub mode: ReadMode,
    /// As `TIMEOUT`.
    pub timeout_ms: u32,
    /// As `SESSION`, or 0.
    pub token: Lsn,
}

/// A range of bytes to read from a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedSlice {
    /// The page.
    pub page: PageId,
    /// The offset of the first byte.
    pub offset: u32,
    /// The number of bytes.
    pub length: u32,
}

#[inline]
fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the length was checked"))
}

#[inline]
fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("the length was checked"))
}

impl PackedRead {
    /// The number of words that [`Self::encode_command`] appends.
    pub const WORD_COUNT: usize = 3;

    /// Appends the words of the command that reads `slices`, without their array's header.
    #[inline]
    pub fn encode_command(
        self,
        slices: impl ExactSizeIterator<Item = PackedSlice>,
        output: &mut Vec<u8>,
    ) {
        let (kind, lsn) = match self.position {
            PackedPosition::Latest => (0_u32, Lsn(0)),
            PackedPosition::Min(lsn) => (1, lsn),
            PackedPosition::At(lsn) => (2, lsn),
        };
        output.extend_from_slice(COMMAND_WORDS);
        output.put_header(b'$', (REQUEST_HEADER_BYTES + slices.len() * REQUEST_SLICE_BYTES) as u64);
        output.extend_from_slice(&(kind | (self.mode as u32) << 16).to_le_bytes());
        output.extend_from_slice(&self.timeout_ms.to_le_bytes());
        output.extend_from_slice(&lsn.0.to_le_bytes());
        output.extend_from_slice(&self.token.0.to_le_bytes());
        for slice in slices {
            output.extend_from_slice(&slice.page.0.to_le_bytes());
            output.extend_from_slice(&slice.offset.to_le_bytes());
            output.extend_from_slice(&slice.length.to_le_bytes());
        }
        output.extend_from_slice(b"\r\n");
    }

    /// Decodes the `argument` of `PACKED`. The caller checks the values against its limits.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it has no slice, a partial one or an unknown position.
    #[inline]
    pub fn decode_argument(
        argument: &[u8],
    ) -> Result<(Self, impl ExactSizeIterator<Item = PackedSlice>)> {
        let slice_bytes = argument.get(REQUEST_HEADER_BYTES..).unwrap_or_default();
        let (slices @ [_, ..], []) = slice_bytes.as_chunks::<REQUEST_SLICE_BYTES>() else {
            return Err(Error::Invalid(format!(
                "packed_bytes={} is not {REQUEST_HEADER_BYTES} plus {REQUEST_SLICE_BYTES} for each \
                 of one or more slices",
                argument.len()
            )));
        };
        let mode = match read_u32(argument, 0) >> 16 {
            0 => ReadMode::Ordinary,
            1 => ReadMode::WithoutReadahead,
            2 => ReadMode::Prefetch,
            mode => return Err(Error::Invalid(format!("mode={mode} is not 0, 1 or 2"))),
        };
        let position = match (read_u32(argument, 0) & 0xFFFF, Lsn(read_u64(argument, 8))) {
            (0, Lsn(0)) => PackedPosition::Latest,
            (1, lsn) => PackedPosition::Min(lsn),
            (2, lsn) => PackedPosition::At(lsn),
            (kind, lsn) => {
                return Err(Error::Invalid(format!(
                    "position={kind} lsn={lsn} is not 0 (LATEST) with lsn=0, 1 (MIN) or 2 (AT)"
                )));
            }
        };
        let timeout_ms = read_u32(argument, 4);
        let token = Lsn(read_u64(argument, 16));
        let slices = slices.iter().map(|bytes| PackedSlice {
            page: PageId(read_u64(bytes, 0)),
            offset: read_u32(bytes, 8),
            length: read_u32(bytes, 12),
        });
        Ok((Self { position, mode, timeout_ms, token }, slices))
    }
}

/// Where the parts of `TAG tag PAGE.READ PACKED argument` are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaggedPackedRead {
    /// The tag, which is below 10^18.
    pub tag: u64,
    /// The length of the whole command.
    pub command_bytes: usize,
    argument_offset: usize,
}

/// Takes a number of 1 to `max_digits` digits and CRLF.
#[inline(always)]
fn split_number(rest: &mut &[u8], max_digits: usize) -> Option<u64> {
    let mut number = 0;
    let mut digit_count = 0;
    for digit in rest.iter().take(max_digits).take_while(|byte| byte.is_ascii_digit()) {
        number = number * 10 + u64::from(digit - b'0');
        digit_count += 1;
    }
    *rest = rest[digit_count..].strip_prefix(b"\r\n")?;
    (digit_count > 0).then_some(number)
}

impl TaggedPackedRead {
    /// Returns the command at the start of `input`, if it is whole and in upper case. It is a shortcut:
    /// [`RequestParser`](super::RequestParser) finds the same arguments, and takes all other input.
    #[inline]
    pub fn parse_command(input: &[u8]) -> Option<Self> {
        let mut rest = input.strip_prefix(b"*5\r\n$3\r\nTAG\r\n$")?;
        let tag_bytes = split_number(&mut rest, 2)? as usize;
        let expected_length = rest.len().checked_sub(tag_bytes + 2)?;
        let tag = split_number(&mut rest, 18).filter(|_| rest.len() == expected_length)?;
        rest = rest.strip_prefix(COMMAND_WORDS)?.strip_prefix(b"$")?;
        let argument_bytes = split_number(&mut rest, 6)? as usize;
        let argument_offset = input.len() - rest.len();
        let rest = rest.get(argument_bytes..)?.strip_prefix(b"\r\n")?;
        Some(Self { tag, command_bytes: input.len() - rest.len(), argument_offset })
    }

    /// Returns the argument of `PACKED`, from the `input` that was parsed.
    #[inline]
    pub fn get_argument(self, input: &[u8]) -> &[u8] {
        &input[self.argument_offset..self.command_bytes - 2]
    }
}

/// Appends the reply to a read at `lsn`. `slices` gives each one's page LSN and length, and `bytes`
/// is their concatenation.
#[inline]
pub fn encode_packed_reply(
    lsn: Lsn,
    slices: impl ExactSizeIterator<Item = (Lsn, usize)>,
    bytes: &[u8],
    output: &mut Vec<u8>,
) {
    let table_bytes = REPLY_HEADER_BYTES + slices.len() * REPLY_SLICE_BYTES;
    output.put_header(b'$', (table_bytes + bytes.len()) as u64);
    output.extend_from_slice(&lsn.0.to_le_bytes());
    output.extend_from_slice(&(slices.len() as u32).to_le_bytes());
    let mut end = 0;
    for (page_lsn, length) in slices {
        end += length as u32;
        output.extend_from_slice(&page_lsn.0.to_le_bytes());
        output.extend_from_slice(&end.to_le_bytes());
    }
    output.extend_from_slice(bytes);
    output.extend_from_slice(b"\r\n");
}

/// A well-formed reply to a packed read, in one allocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackedReply(Box<[u8]>);

impl PackedReply {
    /// Copies the contents of a bulk string, unless they are not such a reply.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (header, rest) = bytes.split_at_checked(REPLY_HEADER_BYTES)?;
        let table_bytes = (read_u32(header, 8) as usize).checked_mul(REPLY_SLICE_BYTES)?;
        let (table, data) = rest.split_at_checked(table_bytes)?;
        let mut last_end = 0;
        for entry in table.as_chunks::<REPLY_SLICE_BYTES>().0 {
            let end = read_u32(entry, 8);
            if end < last_end {
                return None;
            }
            last_end = end;
        }
        (last_end as usize == data.len()).then(|| Self(bytes.into()))
    }

    /// Returns the LSN at which every slice was read.
    #[inline]
    pub fn get_lsn(&self) -> Lsn {
        Lsn(read_u64(&self.0, 0))
    }

    /// Returns the number of slices.
    #[inline]
    pub fn count_slices(&self) -> usize {
        read_u32(&self.0, 8) as usize
    }

    /// Returns the page LSN and the bytes of the slice with `index`.
    ///
    /// # Panics
    ///
    /// If `index` is not below [`Self::count_slices`].
    #[inline]
    pub fn get_slice(&self, index: usize) -> (Lsn, &[u8]) {
        let table_bytes = self.count_slices() * REPLY_SLICE_BYTES;
        let (table, data) = self.0[REPLY_HEADER_BYTES..].split_at(table_bytes);
        let entries = table.as_chunks::<REPLY_SLICE_BYTES>().0;
        let entry = &entries[index];
        let start = entries[..index].last().map_or(0, |previous| read_u32(previous, 8));
        (Lsn(read_u64(entry, 0)), &data[start as usize..read_u32(entry, 8) as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ARGUMENT: &[u8] = b"\x02\0\0\0\xE8\x03\0\0\x09\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\
        \x07\0\0\0\0\0\0\0\x10\0\0\0\x08\0\0\0";
    const REPLY: &[u8] = b"\x5A\0\0\0\0\0\0\0\x02\0\0\0\
        \x50\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\x03\0\0\0abc";

    #[test]
    fn a_read_has_the_documented_bytes() {
        let position = PackedPosition::At(Lsn(9));
        let read =
            PackedRead { position, mode: ReadMode::Ordinary, timeout_ms: 1000, token: Lsn(5) };
        let slice = PackedSlice { page: PageId(7), offset: 16, length: 8 };
        let mut output = Vec::new();
        read.encode_command([slice].into_iter(), &mut output);
        let prefix = b"$9\r\nPAGE.READ\r\n$6\r\nPACKED\r\n$40\r\n";
        assert_eq!(output, [prefix, ARGUMENT, b"\r\n"].concat());
        let (decoded, slices) = PackedRead::decode_argument(ARGUMENT).unwrap();
        assert_eq!((decoded, Vec::from_iter(slices)), (read, vec![slice]));

        let mut argument = ARGUMENT.to_vec();
        let modes = [Some(ReadMode::WithoutReadahead), Some(ReadMode::Prefetch), None];
        for (byte, expected_mode) in (1..).zip(modes) {
            argument[2] = byte;
            let mode = PackedRead::decode_argument(&argument).ok().map(|(read, _)| read.mode);
            assert_eq!(mode, expected_mode);
        }
    }

    #[test]
    fn shortcut_accepts_only_what_the_general_parser_reads_alike() {
        let words = b"*5\r\n$3\r\nTAG\r\n$2\r\n17\r\n$9\r\nPAGE.READ\r\n$6\r\nPACKED\r\n$40\r\n";
        let command = [words, ARGUMENT, b"\r\n"].concat();
        assert_eq!(TaggedPackedRead::parse_command(&command).map(|read| read.tag), Some(17));
        for index in 0..command.len() {
            assert_eq!(TaggedPackedRead::parse_command(&command[..index]), None);
            for byte in 0..=u8::MAX {
                let mut input = command.repeat(2);
                input[index] = byte;
                let Some(read) = TaggedPackedRead::parse_command(&input) else { continue };
                let mut parser = crate::resp::RequestParser::default();
                let (arguments, length) = parser.parse_request(&input, 1000).unwrap().unwrap();
                let tag = format!("{:02}", read.tag);
                let expected: [&[u8]; 5] =
                    [b"TAG", tag.as_bytes(), b"PAGE.READ", b"PACKED", read.get_argument(&input)];
                assert_eq!(
                    (Vec::from_iter(arguments), length),
                    (expected.into(), read.command_bytes)
                );
            }
        }
    }

    #[test]
    fn refuses_a_partial_read_and_an_unknown_position() {
        for length in 0..ARGUMENT.len() {
            assert!(PackedRead::decode_argument(&ARGUMENT[..length]).is_err(), "length={length}");
        }
        assert!(PackedRead::decode_argument(&[ARGUMENT, b"x"].concat()).is_err());
        for kind in [0, 3] {
            assert!(PackedRead::decode_argument(&[&[kind], &ARGUMENT[1..]].concat()).is_err());
        }
    }

    #[test]
    fn a_reply_has_the_documented_bytes() {
        let mut output = Vec::new();
        encode_packed_reply(Lsn(90), [(Lsn(80), 1), (Lsn(0), 2)].into_iter(), b"abc", &mut output);
        assert_eq!(output, [b"$39\r\n", REPLY, b"\r\n"].concat());
        let reply = PackedReply::decode(REPLY).unwrap();
        assert_eq!((reply.get_lsn(), reply.count_slices()), (Lsn(90), 2));
        assert_eq!(reply.get_slice(0), (Lsn(80), &b"a"[..]));
        assert_eq!(reply.get_slice(1), (Lsn(0), &b"bc"[..]));
    }

    #[test]
    fn refuses_a_reply_whose_slices_do_not_cover_its_bytes_in_order() {
        for length in 0..REPLY.len() {
            assert_eq!(PackedReply::decode(&REPLY[..length]), None, "length={length}");
        }
        assert_eq!(PackedReply::decode(&[REPLY, b"d"].concat()), None);
        let mut reversed = REPLY.to_vec();
        reversed[20] = 4;
        assert_eq!(PackedReply::decode(&reversed), None);
    }
}
