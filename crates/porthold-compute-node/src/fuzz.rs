//! The entry point for fuzzing the request and command parsers.

use porthold_core::Deadline;
use porthold_core::Result;
use porthold_protocol::resp::RequestParser;

use crate::arguments::{Keyword, TypedArguments};
use crate::commit::parse_commit;
use crate::control::ControlCommand;
use crate::local_readers::ForwardedCommand;
use crate::read::ReadRequest;

const PAGE_COUNT: u64 = 1000;
const MAX_REQUEST_BYTES: usize = 1 << 20;

/// Parses `input` as a client's bytes, whole and in chunks, and executes nothing.
///
/// # Panics
///
/// If the chunking changes the result, or a parser panics. Either is a bug.
#[doc(hidden)]
pub fn fuzz_request_parser(input: &[u8]) {
    let expected = split_requests(input, usize::MAX);
    for chunk_length in [1, 2 + input.len() % 61] {
        assert_eq!(split_requests(input, chunk_length), expected, "chunk_length={chunk_length}");
    }
}

/// Returns each complete request's arguments, and then the protocol error if there is one.
pub(crate) fn split_requests(input: &[u8], chunk_length: usize) -> Vec<Result<Vec<Vec<u8>>>> {
    let (mut parser, mut requests) = (RequestParser::default(), Vec::new());
    let (mut start, mut end) = (0, 0);
    loop {
        match parser.parse_request(&input[start..end], MAX_REQUEST_BYTES) {
            Ok(None) if end == input.len() => return requests,
            Ok(None) => end = end.saturating_add(chunk_length).min(input.len()),
            Ok(Some((mut arguments, length))) => {
                requests.push(Ok(arguments.clone().map(<[u8]>::to_vec).collect()));
                let (_, name) = arguments.take_command().ok().flatten().unwrap_or_default();
                let name = Keyword::new(name);
                let _ = ReadRequest::default().parse(arguments.clone(), PAGE_COUNT);
                let _ = parse_commit(arguments.clone(), PAGE_COUNT, |_| Ok(Deadline::now()));
                let _ = ForwardedCommand::parse(arguments.clone());
                let _ = ControlCommand::parse(name.as_bytes(), arguments);
                start += length;
                parser.reset();
            }
            Err(error) => {
                requests.push(Err(error));
                return requests;
            }
        }
    }
}
