//! TLS that decrypts in the reader's buffer. See `journal/design/tls-in-place.md`.
//!
//! rustls does the handshake, derives every key, and encrypts and decrypts each record. This module
//! splits the stream into records and numbers them, as kernel TLS would, because rustls's own
//! connections copy each byte twice after they decrypt it.

mod handshake;
mod keys;
mod session;
mod stream;
#[cfg(test)]
mod tests;

pub(crate) use handshake::{Handshake, connect_tls};
pub use session::TlsSession;
pub use stream::TlsStream;
