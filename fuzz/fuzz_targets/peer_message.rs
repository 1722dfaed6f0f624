//! A peer's request or reply that decodes is encoded as one that decodes the same.

#![no_main]

use bytes::{Bytes, BytesMut};
use porthold_protocol::peer_reads::{PeerReply, PeerRequest};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = PeerRequest::decode(&mut Bytes::copy_from_slice(input)) {
        let mut output = BytesMut::new();
        request.encode(&mut output);
        assert_eq!(PeerRequest::decode(&mut output.freeze()), Ok(request));
    }
    if let Ok(reply) = PeerReply::decode(&mut Bytes::copy_from_slice(input)) {
        let mut output = BytesMut::new();
        reply.encode(&mut output);
        assert_eq!(PeerReply::decode(&mut output.freeze()), Ok(reply));
    }
});
