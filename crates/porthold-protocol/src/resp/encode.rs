//! Encodes commands and replies. RESP 2 and 3 differ here only in maps.

use porthold_core::Error;

/// The protocol version that a connection chose with `HELLO`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// RESP 2, the default.
    Resp2 = 2,
    /// RESP 3.
    Resp3 = 3,
}

/// Appends RESP values to a buffer.
pub trait RespBuffer {
    /// Appends `marker` and `number` as one line.
    fn put_header(&mut self, marker: u8, number: u64);
    /// Appends `marker` and `text`, which has no line break.
    fn put_line(&mut self, marker: u8, text: &str);
    /// Appends a bulk string, as each argument of a command is.
    fn put_bulk(&mut self, bytes: &[u8]);

    /// Appends `number` in decimal, as a bulk string.
    fn put_bulk_number(&mut self, number: impl itoa::Integer) {
        self.put_bulk(itoa::Buffer::new().format(number).as_bytes());
    }

    /// Appends an integer reply.
    fn put_integer(&mut self, value: u64) {
        self.put_header(b':', value);
    }

    /// Appends the header of an array. A command's name counts as an element.
    fn put_array_header(&mut self, element_count: usize) {
        self.put_header(b'*', element_count as u64);
    }

    /// Appends the header of a map, which is an array in RESP 2.
    fn put_map_header(&mut self, pair_count: usize, protocol: Protocol) {
        match protocol {
            Protocol::Resp2 => self.put_array_header(2 * pair_count),
            Protocol::Resp3 => self.put_header(b'%', pair_count as u64),
        }
    }

    /// Appends the reply `OK`.
    fn put_ok(&mut self) {
        self.put_line(b'+', "OK");
    }

    /// Appends an error reply.
    fn put_error(&mut self, error: &Error) {
        // An overloaded node sends more of these than of any other reply.
        if matches!(error, Error::Overloaded { retry_after_ms: 20 }) {
            return self.put_line(b'-', "OVERLOADED retry_after_ms=20");
        }
        // Messages from other nodes may span lines, which would end the reply early.
        self.put_line(b'-', &error.to_string().replace(['\r', '\n'], " "));
    }
}

impl RespBuffer for Vec<u8> {
    #[inline]
    fn put_header(&mut self, marker: u8, number: u64) {
        let get_digit = |divisor: u64| b'0' + (number / divisor % 10) as u8;
        match number {
            0..10 => self.extend_from_slice(&[marker, get_digit(1), b'\r', b'\n']),
            10..100 => self.extend_from_slice(&[marker, get_digit(10), get_digit(1), b'\r', b'\n']),
            100..1000 => {
                self.extend_from_slice(&[
                    marker,
                    get_digit(100),
                    get_digit(10),
                    get_digit(1),
                    b'\r',
                    b'\n',
                ]);
            }
            _ => self.put_line(marker, itoa::Buffer::new().format(number)),
        }
    }

    #[inline]
    fn put_line(&mut self, marker: u8, text: &str) {
        self.push(marker);
        self.extend_from_slice(text.as_bytes());
        self.extend_from_slice(b"\r\n");
    }

    #[inline]
    fn put_bulk(&mut self, bytes: &[u8]) {
        self.put_header(b'$', bytes.len() as u64);
        self.extend_from_slice(bytes);
        self.extend_from_slice(b"\r\n");
    }
}
