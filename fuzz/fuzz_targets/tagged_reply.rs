//! The parser of tagged replies agrees with the general parser, and needs the whole reply. The slices
//! of a packed reply encode to the same bytes.

#![no_main]

use porthold_protocol::resp::{
    PackedReply, Reply, TaggedReply, encode_packed_reply, parse_error, parse_reply,
    parse_tagged_reply,
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(Some((reply, length))) = parse_tagged_reply(input) else { return };
    for end in [length / 3, length / 2, length - 1] {
        assert_eq!(parse_tagged_reply(&input[..end]), Ok(None));
    }
    let (expected, expected_length) = parse_reply(input).unwrap().unwrap();
    assert_eq!(length, expected_length);
    let (tag, body) = match reply {
        TaggedReply::Closing(text) => return assert_eq!(Reply::Error(text), expected),
        TaggedReply::Tagged(tag, body) => (tag, body),
    };
    let Reply::Array(elements) = expected else { panic!("{expected:?} is not an array") };
    assert_eq!(Vec::from_iter(elements), [Reply::Integer(tag as i64), body]);
    if let Reply::Bulk(bytes) = body
        && let Some(packed) = PackedReply::decode(bytes)
    {
        let slices = Vec::from_iter((0..packed.count_slices()).map(|it| packed.get_slice(it)));
        let data = Vec::from_iter(slices.iter().flat_map(|slice| slice.1).copied());
        let lengths = slices.iter().map(|slice| (slice.0, slice.1.len()));
        let mut encoded = Vec::new();
        encode_packed_reply(packed.get_lsn(), lengths, &data, &mut encoded);
        assert_eq!(parse_reply(&encoded), Ok(Some((body, encoded.len()))));
    }
    if let Reply::Error(text) = body {
        let parsed_text = parse_error(text).to_string();
        let kind = parsed_text.split(' ').next();
        assert!(kind == text.split(' ').next() || kind == Some("UNKNOWN"));
    }
});
