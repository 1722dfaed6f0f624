//! A relay message that decodes is encoded as one that decodes the same.

#![no_main]

use porthold_protocol::relay::RelayMessage;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    match RelayMessage::decode(input.to_vec().into()) {
        Ok(RelayMessage::Refused(_)) | Err(_) => {}
        Ok(message) => assert_eq!(RelayMessage::decode(message.encode()), Ok(message)),
    }
});
