use porthold_protocol::resp::RespBuffer;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::fuzz::{fuzz_request_parser, split_requests};

const WORDS: &[&str] = &[
    "PAGE.READ",
    "TXN.COMMIT",
    "SNAPSHOT.PIN",
    "CACHE.RESIZE",
    "MIN",
    "at",
    "TIMEOUT",
    "FORMAT",
    "I64",
    "SINCE",
    "SESSION",
    "WRITE",
    "ADD",
    "DISCARD",
    "CHECKLSN",
    "0",
    "8",
    "8192",
    "-1",
    "18446744073709551615",
    "18446744073709551616",
    "",
    "\r\n",
    "$3",
    "*1",
    "1e99GiB",
];

fn generate_requests() -> impl Strategy<Value = Vec<Vec<Vec<u8>>>> {
    let word = prop::sample::select(WORDS).prop_map(|word| word.as_bytes().to_vec());
    vec(vec(prop_oneof![4 => word, 1 => vec(any::<u8>(), 0..200)], 0..12), 1..5)
}

fn encode_requests(requests: &[Vec<Vec<u8>>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for arguments in requests {
        bytes.put_array_header(arguments.len());
        arguments.iter().for_each(|argument| bytes.put_bulk(argument));
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 3000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn recovers_requests_from_any_chunking(requests in generate_requests(), chunk_length in 1..100usize) {
        let expected: Vec<_> = requests.iter().cloned().map(Ok).collect();
        prop_assert_eq!(split_requests(&encode_requests(&requests), chunk_length), expected);
    }

    #[test]
    fn never_yields_a_truncated_request(requests in generate_requests(), cut: prop::sample::Index) {
        let bytes = encode_requests(&requests[..1]);
        prop_assert_eq!(split_requests(&bytes[..cut.index(bytes.len())], 1), []);
    }

    #[test]
    fn parses_corrupted_requests_consistently(
        requests in generate_requests(),
        mutations in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = encode_requests(&requests);
        for (index, byte) in mutations {
            *index.get_mut(&mut bytes) = byte;
        }
        fuzz_request_parser(&bytes);
    }

    #[test]
    fn parses_garbage_consistently(bytes in vec(prop::sample::select(&b"**$$0129-\r\r\n\n a\"\xff"[..]), 0..40)) {
        fuzz_request_parser(&bytes);
    }
}

#[test]
fn splits_inline_commands_at_whitespace() {
    let expected = [Ok(vec![b"PING".to_vec(), b"a".to_vec()]), Ok(vec![]), Ok(vec![b"b".to_vec()])];
    assert_eq!(split_requests(b" PING \ta\r\n\r\nb\n", 1), expected);
}

#[test]
fn names_the_value_in_protocol_errors() {
    let long_line = "a".repeat(20_000);
    for (input, expected) in [
        ("*-1\r\n", "expected '*', a length and CRLF, found \"*-\""),
        ("*1\r\n:1\r\n", "expected '$', a length and CRLF, found \":\""),
        ("*1\r\n$\r\n", "found \"$\\r\""),
        ("*1\r\n$99999999999999999999\r\n", "found \"$99999999999\""),
        ("*1\r\n$1\r\nab\r\n", "no CRLF after a string of length=1"),
        ("*1\r\n$2000000\r\n", "request_bytes=2000016 exceeds max_request_bytes=1048576"),
        ("*300000\r\n", "argument_count=300000 exceeds max_arguments=262156"),
        ("ECHO \"a b\"\r\n", "do not support quotes"),
        ("POST / HTTP/1.1\r\n", "not HTTP"),
        (&long_line, "max_inline_bytes=16384"),
    ] {
        let error = split_requests(input.as_bytes(), 7).pop().unwrap().unwrap_err().to_string();
        assert!(error.starts_with("ERR Protocol error") && error.ends_with(expected), "{error}");
    }
}
