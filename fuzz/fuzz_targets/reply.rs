//! A RESP reply parses the same without the bytes after it, and is incomplete without its last.

#![no_main]

use porthold_protocol::resp::parse_reply;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(Some((reply, length))) = parse_reply(input) {
        assert_eq!(parse_reply(&input[..length]).unwrap(), Some((reply, length)));
        assert_eq!(parse_reply(&input[..length - 1]).unwrap(), None);
    }
});
