//! The loads that serve misses. They do no I/O and take no lock: [`read`](crate::read) drives them. See
//! `journal/design/load-state-machine.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `plan` | What the cache knew of a page's changes when its miss began |
//! | `base` | The image that a load starts from, and its origin |
//! | `load` | The state machine of one load: which request it sends next |
//! | `build`, `roll_forward` | Prove that a base and later records make the exact image, and build it |
//! | `table`, `entry` | The loads in progress |
//! | `copy_deadlines` | Bounds their waits for copy sources |
//! | `inbox` | Their waiters, and how results reach those |
//! | `limits` | Bounds what they hold |
//! | `sharing` | Keeps a miss's priority and deadline while it shares a load |
//! | `congestion` | Tracks the latency of fetches, for optional work |
//! | `fragment` | Chooses between the whole page and the bytes that a commit reads |
//!
//! The functions that create or move a load are always inlined. Otherwise each copies hundreds of bytes.

mod base;
mod build;
mod congestion;
mod copy_deadlines;
mod entry;
mod fragment;
mod inbox;
mod limits;
mod load;
mod overload;
mod plan;
mod roll_forward;
mod sharing;
mod table;
mod waits;

pub(crate) use base::detach_bytes;
pub(crate) use build::LoadParts;
pub(crate) use entry::{DETACH_FLAG, Entry, RequestList, Tag};
pub(crate) use fragment::FragmentPolicy;
pub(crate) use inbox::{Inbox, Outcome, Waiter, Waiters};
pub(crate) use limits::refuse_if;
pub(crate) use load::{Fetch, Load, Reply, Request};
pub(crate) use sharing::{Join, JoinPolicy};
pub(crate) use table::{LoadAddresses, LoadTable, WaiterKey};
pub(crate) use waits::{SERVICE_NAMES, SourceWaits};
