//! The single-pass parser of tagged replies agrees with the general parser, and needs the whole reply.

#![no_main]

use porthold_protocol::resp::{
    Reply, TaggedBody, TaggedReply, parse_error, parse_reply, parse_tagged_reply,
};

fn list_elements(reply: Reply<'_>) -> Vec<Reply<'_>> {
    let Reply::Array(elements) = reply else { panic!("{reply:?} is not an array") };
    elements.collect()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut spans = Vec::new();
    let Ok(Some((reply, length))) = parse_tagged_reply(input, &mut spans) else { return };
    for end in [length / 3, length / 2, length - 1] {
        assert_eq!(parse_tagged_reply(&input[..end], &mut Vec::new()), Ok(None));
    }
    let (expected, expected_length) = parse_reply(input).unwrap().unwrap();
    assert_eq!(length, expected_length);
    let (tag, body) = match reply {
        TaggedReply::Closing(text) => return assert_eq!(Reply::Error(text), expected),
        TaggedReply::Tagged(tag, body) => (tag, body),
    };
    let [expected_tag, expected_body] = list_elements(expected)[..] else { panic!("not a pair") };
    assert_eq!(Reply::Integer(tag as i64), expected_tag);
    match body {
        TaggedBody::Other(body) => assert_eq!(body, expected_body),
        TaggedBody::Read(lsn) => {
            let elements = list_elements(expected_body);
            assert_eq!(
                (elements[0], elements.len()),
                (Reply::Integer(lsn.0 as i64), spans.len() + 1)
            );
            for (span, &pair) in spans.iter().zip(&elements[1..]) {
                let bytes = &input[span.start as usize..span.end as usize];
                assert_eq!(
                    list_elements(pair),
                    [Reply::Integer(span.page_lsn.0 as i64), Reply::Bulk(bytes)]
                );
            }
        }
    }
    if let Reply::Error(text) = expected_body {
        let parsed_text = parse_error(text).to_string();
        let kind = parsed_text.split(' ').next();
        assert!(kind == text.split(' ').next() || kind == Some("UNKNOWN"));
    }
});
