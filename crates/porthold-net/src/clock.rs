//! Tells a caller this node's wall-clock time.

use std::time::SystemTime;

use porthold_protocol::wire::clock_server::Clock;
use porthold_protocol::wire::{ClockReply, ClockRequest};
use tonic::{Request, Response, Status};

pub(crate) struct ClockService;

#[tonic::async_trait]
impl Clock for ClockService {
    async fn read_clock(&self, _: Request<ClockRequest>) -> Result<Response<ClockReply>, Status> {
        let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(Response::new(ClockReply { unix_micros: elapsed.as_micros() as i64 }))
    }
}
