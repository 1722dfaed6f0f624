//! Finds the headers of length-prefixed frames in a stream of bytes, without keeping their bodies.

pub(super) struct HeaderScanner<const HEADER_BYTES: usize> {
    /// What precedes the next header.
    skipped_bytes: usize,
    header: [u8; HEADER_BYTES],
    header_length: usize,
}

impl<const HEADER_BYTES: usize> HeaderScanner<HEADER_BYTES> {
    pub fn new(preface_bytes: usize) -> Self {
        Self { skipped_bytes: preface_bytes, header: [0; HEADER_BYTES], header_length: 0 }
    }

    /// Passes each header that `input` completes to `visit_header`, which returns its body's length.
    pub fn scan_input(
        &mut self,
        mut input: &[u8],
        mut visit_header: impl FnMut([u8; HEADER_BYTES]) -> usize,
    ) {
        loop {
            let length = self.skipped_bytes.min(input.len());
            self.skipped_bytes -= length;
            let Some((&byte, rest)) = input[length..].split_first() else { return };
            input = rest;
            self.header[self.header_length] = byte;
            self.header_length = (self.header_length + 1) % HEADER_BYTES;
            if self.header_length == 0 {
                self.skipped_bytes = visit_header(self.header);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_same_headers_however_the_input_is_split() {
        let input = [9, 9, 3, 1, 9, 9, 9, 0, 2, 1, 3, 9, 5];
        for chunk_length in 1..=input.len() {
            let (mut scanner, mut headers) = (HeaderScanner::new(2), Vec::new());
            for chunk in input.chunks(chunk_length) {
                scanner.scan_input(chunk, |header| {
                    headers.push(header);
                    header[0].into()
                });
            }
            assert_eq!(headers, [[3, 1], [0, 2], [1, 3]], "chunk_length={chunk_length}");
        }
    }
}
