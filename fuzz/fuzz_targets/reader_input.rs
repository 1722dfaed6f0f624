//! What an attached reader sends, a handshake and then commands, never causes a panic. Only the holder
//! of a token can produce a handshake that proves it.

#![no_main]

use std::sync::LazyLock;

use porthold_config::ClusterSpec;
use porthold_core::{DatabaseId, DatabaseIdentity, Error};
use porthold_protocol::resp::attach::{
    AttachAddress, AttachRequest, Challenge, REQUEST_BYTES, Transcript,
};

const TOKEN: &str = "0123456789abcdef";

static ADDRESS: LazyLock<AttachAddress> = LazyLock::new(|| {
    let cluster = ClusterSpec::default().build_placeholder_config(DatabaseId(1)).unwrap();
    AttachAddress::new(&cluster, "primary")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((request, commands)) = input.split_first_chunk::<REQUEST_BYTES>() else { return };
    let request = AttachRequest(*request);
    let challenge = Challenge::new(DatabaseIdentity::default());
    let transcript = Transcript::new(&ADDRESS, &challenge, request);
    assert!(!transcript.proves_token(TOKEN));

    let result = request.parse_position().map(drop);
    let reply = transcript.create_reply(Some(TOKEN), result.as_ref().copied());
    assert_eq!(transcript.verify_reply(TOKEN, &reply), result);
    assert!(matches!(transcript.verify_reply("", &reply), Err(Error::Unauthorized(_))));

    porthold_compute_node::fuzz_request_parser(commands);
});
