//! The policy of calls and subscriptions that have their own connections, against links and
//! servers of limited capacity. Time is virtual, and so exact.

mod failover;
mod model;
mod rounds;
mod subscription;
