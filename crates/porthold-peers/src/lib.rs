//! Peer reads: a replica asks a page's owner for what it misses, so that the replicas' memory is one
//! cache. See `docs/internals/fleet-cache.md`.
//!
//! A peer can only save time (invariant 19). The crate has no sockets: a [`PeerNetwork`] names the owners
//! and connects to them.
//!
//! | Module | Job |
//! |---|---|
//! | `client` | The cache's copy sources, which choose a link for each miss |
//! | `link` | One worker's connection to one peer: batching, the proof of history and reconnection |
//! | `read_queue` | A link's reads in progress, and when each is abandoned |
//! | `hedge_delay` | How long a read waits for a silent peer |
//! | `shared_timer` | One timer for the deadlines of a worker's links |
//! | `health` | Whether a link is bypassed, and when it is probed |
//! | `server`, `session` | Answers peers from the cache, and fetches for them |
//! | `hit_rate` | Whether a server hits often enough to be asked |

mod client;
mod health;
mod hedge_delay;
mod hit_rate;
mod link;
mod network;
mod read_queue;
mod server;
mod session;
mod shared_timer;

pub use client::{OWNER_SOURCE_NAME, PREVIOUS_OWNER_SOURCE_NAME, PeerClient};
pub use network::{PeerConnection, PeerNetwork, WorkerSet};
pub use server::PeerServer;
