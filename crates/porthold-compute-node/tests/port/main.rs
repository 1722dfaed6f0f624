//! Tests the client port through real sockets, on in-memory services.

mod balancing;
mod commands;
mod discovery;
mod fixture;
mod limits;
mod model;
mod overload;
mod pipelining;
mod security;
mod slow_log;
mod tags;
mod tokens;
