//! A message of the write lock that decodes is encoded as one that decodes the same, and neither a
//! commit's writes nor a grant's records cause a panic.

#![no_main]

use porthold_core::{PageId, PageWrite, PendingChanges};
use porthold_protocol::write_lock::{LockReply, LockRequest};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = LockRequest::decode(input) {
        let mut body = Vec::new();
        request.encode(&mut body);
        assert_eq!(LockRequest::decode(&body), Ok(request));
        if let LockRequest::Commit { mut writes, .. } = request {
            while PageWrite::split_first(&mut writes, 1000).is_ok() {}
        }
    }
    match LockReply::decode(&input.to_vec().into()) {
        Ok(LockReply::Closing(_) | LockReply::Outcome { result: Err(_), .. }) | Err(_) => {}
        Ok(LockReply::Records { start_lsn, records }) => {
            let mut changes = PendingChanges::default();
            let _ = changes.add_records(start_lsn, &records);
            changes.apply_to_slice(start_lsn, PageId(0), 0, &mut [0; 64]);
        }
        Ok(reply) => assert_eq!(LockReply::decode(&reply.encode()), Ok(reply)),
    }
});
