//! The owner function, and a client's routing by it.

mod owners;
mod router;
