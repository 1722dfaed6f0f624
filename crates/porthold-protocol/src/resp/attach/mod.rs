//! The handshake with which a process attaches to the cache of a compute node on its machine.
//!
//! 1. The node sends a [`Challenge`].
//! 2. The reader sends an [`AttachRequest`], with the proof that it has a token.
//! 3. The node sends an [`AttachReply`], with the proof that it has the same token, the fingerprint of its
//!    addresses and the descriptors of its cache. The socket then serves the request's [`Purpose`].
//!
//! Any process can bind an abstract address while the node is down. So no token is ever sent, and each
//! proof is an HMAC of both nonces and the socket's name. Every message has a fixed size.

mod address;

use bytes::{Buf, BufMut};
use porthold_core::{
    DatabaseId, DatabaseIdentity, EpochId, Error, Incarnation, LogPosition, Lsn, Result,
};
use ring::hmac;
use ring::rand::SystemRandom;

pub use self::address::AttachAddress;
use self::address::Fingerprint;
use crate::resp::parse_error;
use crate::version::{Preface, VersionRange, get_offered_versions};

/// The size of an encoded [`Challenge`].
pub const CHALLENGE_BYTES: usize = size_of::<Preface>() + NONCE_BYTES + 16 + 8;
/// The size of an encoded [`AttachRequest`].
pub const REQUEST_BYTES: usize = REQUEST_BODY_BYTES + PROOF_BYTES;
/// The size of an encoded [`AttachReply`]. The text of its error is padded with zeros, or truncated.
pub const REPLY_BYTES: usize = 512;
/// The most descriptors that accompany a reply.
pub const MAX_DESCRIPTOR_COUNT: usize = 8;

/// The first protocol version whose replies end with a [`Fingerprint`].
const FINGERPRINT_VERSION: u32 = 8;
const FINGERPRINT_OFFSET: usize = REPLY_BYTES - size_of::<Fingerprint>();
const NONCE_BYTES: usize = 16;
const PROOF_BYTES: usize = 32;
const REQUEST_BODY_BYTES: usize = size_of::<Preface>() + NONCE_BYTES + 8 + 8 + 1;

/// What a socket carries after its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Tagged commands of the client port.
    Commands = 0,
    /// The messages of the [write lock](crate::write_lock), which require the read-write token.
    WriteLock = 1,
}

/// The node's first message.
#[derive(Clone, Copy, Debug)]
pub struct Challenge(pub [u8; CHALLENGE_BYTES]);

impl Challenge {
    /// Creates a challenge, with a new nonce, of a node of `identity`.
    pub fn new(identity: DatabaseIdentity) -> Self {
        let mut bytes = [0; CHALLENGE_BYTES];
        let mut output = &mut bytes[..];
        put_prefix(&mut output);
        output.put_u128_le(identity.database.0);
        output.put_u64_le(identity.incarnation.0);
        Self(bytes)
    }

    /// Returns the database that the node claims to serve.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the node has no version in common with this build.
    pub fn parse_identity(&self) -> Result<DatabaseIdentity> {
        let mut input = split_prefix(&self.0)?;
        let database = DatabaseId(input.get_u128_le());
        Ok(DatabaseIdentity { database, incarnation: Incarnation(input.get_u64_le()) })
    }

    /// Returns whether the node's reply will tell it from the same node of a copy of its database.
    pub fn offers_fingerprint(&self) -> bool {
        supports_fingerprint(&self.0)
    }
}

/// The reader's message.
#[derive(Clone, Copy, Debug)]
pub struct AttachRequest(pub [u8; REQUEST_BYTES]);

impl AttachRequest {
    /// Returns the newest position that the reader may have seen.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the reader has no version in common with this build.
    pub fn parse_position(&self) -> Result<LogPosition> {
        let mut input = split_prefix(&self.0)?;
        let epoch_id = EpochId(input.get_u64_le());
        Ok(LogPosition { epoch_id, lsn: Lsn(input.get_u64_le()) })
    }

    /// Returns the protocol versions that the reader offers.
    pub fn get_versions(&self) -> Option<VersionRange> {
        decode_versions(&self.0)
    }

    /// Returns what the reader wants the socket for.
    pub fn get_purpose(&self) -> Purpose {
        let is_write_lock = self.0[REQUEST_BODY_BYTES - 1] == Purpose::WriteLock as u8;
        if is_write_lock { Purpose::WriteLock } else { Purpose::Commands }
    }
}

/// The node's last message.
#[derive(Clone, Copy, Debug)]
pub struct AttachReply(pub [u8; REPLY_BYTES]);

/// What both ends know after the second message, and what their proofs cover.
#[derive(Clone, Debug)]
pub struct Transcript {
    /// The challenge, the request without its proof, and the socket's name.
    bytes: Vec<u8>,
    request: AttachRequest,
    /// This end's, unless the other end is too old to exchange one.
    fingerprint: Option<Fingerprint>,
}

impl Transcript {
    /// Joins the messages that were exchanged at `address`.
    pub fn new(address: &AttachAddress, challenge: &Challenge, request: AttachRequest) -> Self {
        let parts = [&challenge.0[..], &request.0[..REQUEST_BODY_BYTES], address.name.as_bytes()];
        let fingerprint = (challenge.offers_fingerprint() && supports_fingerprint(&request.0))
            .then_some(address.fingerprint);
        Self { bytes: parts.concat(), request, fingerprint }
    }

    /// Answers `challenge` for a reader that has `token` and may have seen the log up to `position`.
    /// A cluster without credentials has the empty token.
    pub fn answer_challenge(
        address: &AttachAddress,
        challenge: &Challenge,
        token: &str,
        position: LogPosition,
        purpose: Purpose,
    ) -> Self {
        let mut request = [0; REQUEST_BYTES];
        let mut output = &mut request[..];
        put_prefix(&mut output);
        output.put_u64_le(position.epoch_id.0);
        output.put_u64_le(position.lsn.0);
        output.put_u8(purpose as u8);
        let mut transcript = Self::new(address, challenge, AttachRequest(request));
        let proof = hmac::sign(&create_key(token), &transcript.format_reader_claim());
        transcript.request.0[REQUEST_BODY_BYTES..].copy_from_slice(proof.as_ref());
        transcript
    }

    /// Returns the reader's message.
    pub fn request(&self) -> &AttachRequest {
        &self.request
    }

    /// Returns whether the request proves that the reader has `token`, in constant time.
    pub fn proves_token(&self, token: &str) -> bool {
        let proof = &self.request.0[REQUEST_BODY_BYTES..];
        hmac::verify(&create_key(token), &self.format_reader_claim(), proof).is_ok()
    }

    /// Returns the reply with `result`. It has a proof only if the reader has proved `token`.
    pub fn create_reply(&self, token: Option<&str>, result: Result<(), &Error>) -> AttachReply {
        let mut reply = [0; REPLY_BYTES];
        if let Some(fingerprint) = self.fingerprint {
            reply[FINGERPRINT_OFFSET..].copy_from_slice(fingerprint.0.as_flattened());
        }
        let (proof, body) = reply.split_at_mut(PROOF_BYTES);
        let text = result.err().map(Error::to_string).unwrap_or_default();
        let length = text.len().min(FINGERPRINT_OFFSET - PROOF_BYTES);
        body[..length].copy_from_slice(&text.as_bytes()[..length]);
        if let Some(token) = token {
            let tag = hmac::sign(&create_key(token), &self.format_node_claim(body));
            proof.copy_from_slice(tag.as_ref());
        }
        AttachReply(reply)
    }

    /// Returns the result in `reply`, for a reader that has `token`.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the node is of another cluster, whatever else it says.
    /// [`Error::Unauthorized`] if the reply does not prove `token`. Otherwise the node's refusal.
    pub fn verify_reply(&self, token: &str, reply: &AttachReply) -> Result<()> {
        if let Some(fingerprint) = self.fingerprint
            && !fingerprint.is_same_node(&Fingerprint::decode(&reply.0[FINGERPRINT_OFFSET..]))
        {
            return Err(Error::Unavailable(
                "the node at this socket has neither the address nor the log that the cluster file \
                 names, so it belongs to another copy of the database"
                    .into(),
            ));
        }
        let (proof, body) = reply.0.split_at(PROOF_BYTES);
        if hmac::verify(&create_key(token), &self.format_node_claim(body), proof).is_err() {
            return Err(Error::Unauthorized("the token is wrong, or the node lacks it".into()));
        }
        let text = String::from_utf8_lossy(&reply.0[PROOF_BYTES..FINGERPRINT_OFFSET]);
        let text = text.trim_end_matches('\0');
        if text.is_empty() {
            return Ok(());
        }
        match text.strip_prefix(&Error::Diverged(String::new()).to_string()) {
            Some(reason) => Err(Error::Diverged(reason.into())),
            None => Err(parse_error(text)),
        }
    }

    fn format_reader_claim(&self) -> Vec<u8> {
        [b"R", &self.bytes[..]].concat()
    }

    fn format_node_claim(&self, reply_body: &[u8]) -> Vec<u8> {
        [b"N", reply_body, &self.bytes].concat()
    }
}

fn create_key(token: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes())
}

/// Appends the preface and a nonce. The nonce comes from the kernel, so forked processes differ.
fn put_prefix(output: &mut &mut [u8]) {
    let nonce = ring::rand::generate::<[u8; NONCE_BYTES]>(&SystemRandom::new());
    output.put_slice(get_offered_versions().encode_preface().as_flattened());
    output.put_slice(&nonce.expect("the operating system has random bytes").expose());
}

fn decode_versions(message: &[u8]) -> Option<VersionRange> {
    VersionRange::decode_preface(
        *message.as_chunks().0.first_chunk().expect("a message starts with a preface"),
    )
}

fn supports_fingerprint(message: &[u8]) -> bool {
    decode_versions(message).is_some_and(|versions| versions.max >= FINGERPRINT_VERSION)
}

/// Checks the preface of `message`, and returns what follows the nonce.
fn split_prefix(message: &[u8]) -> Result<&[u8]> {
    let own_versions = get_offered_versions();
    let Some(versions) = decode_versions(message) else {
        return Err(Error::Invalid("the peer did not send an attach handshake".into()));
    };
    if versions.find_common_version(own_versions).is_none() {
        return Err(Error::Invalid(format!(
            "the peer has protocol_versions={versions}, and this build has {own_versions}"
        )));
    }
    Ok(&message[size_of::<Preface>() + NONCE_BYTES..])
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITION: LogPosition = LogPosition { epoch_id: EpochId(7), lsn: Lsn(900) };

    fn create_address(name: &str) -> AttachAddress {
        AttachAddress { directory: None, name: name.into(), fingerprint: Fingerprint([[1; 8]; 4]) }
    }

    #[test]
    fn a_node_of_another_cluster_is_refused_before_its_result_or_token_counts() {
        let address = create_address("primary");
        let challenge = Challenge::new(DatabaseIdentity::default());
        let reader =
            Transcript::answer_challenge(&address, &challenge, "a", POSITION, Purpose::Commands);
        for (digests, is_same_node) in
            [([1, 2, 2, 2], true), ([2, 1, 1, 2], true), ([2, 1, 2, 2], false), ([2; 4], false)]
        {
            let fingerprint = Fingerprint(digests.map(|byte| [byte; 8]));
            let address = AttachAddress { fingerprint, ..address.clone() };
            let node = Transcript::new(&address, &challenge, *reader.request());
            let divergence = Error::Diverged("x".into());
            for (token, result) in
                [(Some("a"), Ok(())), (Some("a"), Err(&divergence)), (None, Ok(()))]
            {
                let result = reader.verify_reply("a", &node.create_reply(token, result));
                assert_eq!(
                    matches!(result, Err(Error::Unavailable(_))),
                    !is_same_node,
                    "{digests:?}"
                );
            }
        }
    }

    #[test]
    fn an_end_of_version_7_exchanges_no_fingerprint() {
        let address = create_address("primary");
        let old_preface = VersionRange { min: 7, max: 7 }.encode_preface();
        let mut challenge = Challenge::new(DatabaseIdentity::default());
        let mut request =
            *Transcript::answer_challenge(&address, &challenge, "a", POSITION, Purpose::Commands)
                .request();
        request.0[..size_of::<Preface>()].copy_from_slice(old_preface.as_flattened());
        let reply = Transcript::new(&address, &challenge, request).create_reply(Some("a"), Ok(()));
        assert!(reply.0[PROOF_BYTES..].iter().all(|byte| *byte == 0));

        challenge.0[..size_of::<Preface>()].copy_from_slice(old_preface.as_flattened());
        let reader =
            Transcript::answer_challenge(&address, &challenge, "a", POSITION, Purpose::Commands);
        let reply = reader.create_reply(Some("a"), Ok(()));
        assert!(reply.0[PROOF_BYTES..].iter().all(|byte| *byte == 0));
        assert_eq!(reader.verify_reply("a", &reply), Ok(()));
    }

    #[test]
    fn a_request_proves_only_its_token_challenge_address_and_position() {
        let address = create_address("replica-0");
        let challenge = Challenge::new(DatabaseIdentity::default());
        let request =
            *Transcript::answer_challenge(&address, &challenge, "a", POSITION, Purpose::Commands)
                .request();
        assert_eq!(request.parse_position(), Ok(POSITION));
        assert!(Transcript::new(&address, &challenge, request).proves_token("a"));
        assert!(!Transcript::new(&address, &challenge, request).proves_token("b"));
        let other_challenge = Challenge::new(DatabaseIdentity::default());
        assert!(!Transcript::new(&address, &other_challenge, request).proves_token("a"));
        let other_address = create_address("replica-1");
        assert!(!Transcript::new(&other_address, &challenge, request).proves_token("a"));
        for index in 0..REQUEST_BYTES {
            let mut changed = request;
            changed.0[index] ^= 1;
            assert!(!Transcript::new(&address, &challenge, changed).proves_token("a"), "{index}");
        }
    }

    #[test]
    fn a_reply_counts_only_with_the_token_of_its_request() {
        let address = create_address("replica-0");
        let challenge = Challenge::new(DatabaseIdentity::default());
        let [transcript, other] = [(); 2].map(|()| {
            Transcript::answer_challenge(&address, &challenge, "a", POSITION, Purpose::Commands)
        });
        for result in
            [Ok(()), Err(Error::Diverged("x".into())), Err(Error::Unavailable("y".into()))]
        {
            let create_reply = |token| transcript.create_reply(token, result.as_ref().copied());
            assert_eq!(transcript.verify_reply("a", &create_reply(Some("a"))), result);
            for refusal in [
                transcript.verify_reply("a", &create_reply(Some("b"))),
                transcript.verify_reply("a", &create_reply(None)),
                other.verify_reply("a", &create_reply(Some("a"))),
            ] {
                assert!(matches!(refusal, Err(Error::Unauthorized(_))), "{refusal:?}");
            }
        }
    }
}
