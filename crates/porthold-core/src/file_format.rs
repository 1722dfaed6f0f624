//! The header that starts every binary file: magic number, version, database and checksum.

use bytes::{Buf, BufMut};

use crate::{DatabaseId, Error, Result, compute_checksum};

/// Identifies one kind and version of file.
#[derive(Clone, Copy, Debug)]
pub struct FileFormat {
    /// The first eight bytes of the file.
    pub magic: [u8; 8],
    /// The layout version.
    pub version: u32,
}

impl FileFormat {
    /// The length of an encoded header.
    pub const HEADER_BYTES: usize = 32;
    /// The highest version of any format, which `porthold --version` shows.
    pub const NEWEST_VERSION: u32 = 6;

    /// Returns the format to decode `bytes` with: their own version if it is an earlier one of
    /// this format, and otherwise this one.
    pub fn select_version(self, bytes: &[u8]) -> Self {
        let version = bytes.get(8..12).map(|mut field| field.get_u32_le());
        let version = version.filter(|version| (1..self.version).contains(version));
        Self { version: version.unwrap_or(self.version), ..self }
    }

    /// Encodes the header of a file that belongs to `database`.
    pub fn encode_header(self, database: DatabaseId) -> [u8; Self::HEADER_BYTES] {
        debug_assert!(self.version <= Self::NEWEST_VERSION, "raise FileFormat::NEWEST_VERSION");
        let mut header = [0; Self::HEADER_BYTES];
        let mut output = &mut header[..];
        output.put_slice(&self.magic);
        output.put_u32_le(self.version);
        output.put_u128_le(database.0);
        let checksum = compute_checksum(&header[..28]);
        header[28..].copy_from_slice(&checksum.to_le_bytes());
        header
    }

    /// Decodes the header at the start of `bytes` and returns the file's database.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if the header is short or damaged, and [`Error::Invalid`] if it is
    /// intact but of another format or version.
    pub fn decode_header(self, bytes: &[u8]) -> Result<DatabaseId> {
        let header = bytes
            .get(..Self::HEADER_BYTES)
            .ok_or_else(|| Error::Corrupt(format!("file header has {} bytes", bytes.len())))?;
        if compute_checksum(&header[..28]) != (&header[28..]).get_u32_le() {
            return Err(Error::Corrupt("file header checksum mismatch".into()));
        }
        let (magic, mut fields) = header.split_at(8);
        let version = fields.get_u32_le();
        if magic != self.magic || version != self.version {
            return Err(Error::Invalid(format!(
                "file has format {} version {version}, expected {} version {}",
                magic.escape_ascii(),
                self.magic.escape_ascii(),
                self.version
            )));
        }
        Ok(DatabaseId(fields.get_u128_le()))
    }

    /// Checks that `bytes` starts with the header of a file of `database`.
    ///
    /// # Errors
    ///
    /// As [`Self::decode_header`], and [`Error::Invalid`] for another database.
    pub fn check_header(self, bytes: &[u8], database: DatabaseId) -> Result<()> {
        let actual = self.decode_header(bytes)?;
        if actual != database {
            return Err(Error::Invalid(format!(
                "file belongs to database {actual}, expected {database}"
            )));
        }
        Ok(())
    }

    /// Encodes a file that is written whole: the header, the CRC-32C of `body`, and `body`.
    pub fn encode_file(self, database: DatabaseId, body: &[u8]) -> Vec<u8> {
        [&self.encode_header(database)[..], &compute_checksum(body).to_le_bytes(), body].concat()
    }

    /// Returns the body of a file from [`Self::encode_file`].
    ///
    /// # Errors
    ///
    /// As [`Self::check_header`], and [`Error::Corrupt`] if the body is damaged.
    pub fn decode_file(self, bytes: &[u8], database: DatabaseId) -> Result<&[u8]> {
        self.check_header(bytes, database)?;
        match bytes[Self::HEADER_BYTES..].split_first_chunk() {
            Some((checksum, body)) if compute_checksum(body).to_le_bytes() == *checksum => Ok(body),
            _ => Err(Error::Corrupt("file checksum mismatch".into())),
        }
    }
}
