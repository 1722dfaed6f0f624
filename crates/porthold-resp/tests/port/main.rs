//! Tests the client port through real sockets, on in-memory services.

mod commands;
mod fixture;
mod limits;
mod pipelining;
mod security;
