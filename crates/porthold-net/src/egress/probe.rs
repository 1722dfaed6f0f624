//! Measures the one-way delay to a peer by reading its clock.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use porthold_protocol::wire::clock_client::ClockClient;
use porthold_protocol::wire::clock_server::Clock;
use porthold_protocol::wire::{ClockReply, ClockRequest};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Request, Response, Status};

use super::controller::{DelayEstimate, Sample};
use super::{CONTROL_INTERVAL, TrafficClass};
use crate::Transport;

/// Without bulk traffic, probes only keep the baseline.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ClockService;

#[tonic::async_trait]
impl Clock for ClockService {
    async fn read_clock(&self, _: Request<ClockRequest>) -> Result<Response<ClockReply>, Status> {
        Ok(Response::new(ClockReply { unix_micros: read_unix_micros() }))
    }
}

fn read_unix_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as i64)
}

/// Adds samples of the peer at `address` to `estimate`. Returns only if the address is malformed.
pub(super) async fn run_probes(
    transport: &Transport,
    address: &str,
    estimate: &Mutex<DelayEstimate>,
) {
    while let Ok(channel) = transport.connect_as(TrafficClass::Urgent, address) {
        let (mut client, mut is_connected) = (ClockClient::new(channel), false);
        loop {
            let (sent_at, sent_micros) = (Instant::now(), read_unix_micros());
            let call = timeout(PROBE_TIMEOUT, client.read_clock(ClockRequest {}));
            let Ok(Ok(reply)) = call.await else { break };
            // The first call includes the handshakes.
            if !std::mem::replace(&mut is_connected, true) {
                continue;
            }
            let sample = Sample {
                outbound: reply.get_ref().unix_micros.saturating_sub(sent_micros),
                round_trip: sent_at.elapsed().as_micros() as i64,
            };
            estimate.lock().record_sample(Instant::now(), sample);
            sleep(CONTROL_INTERVAL.saturating_sub(sent_at.elapsed())).await;
            while !transport.port.egress.is_busy() && sent_at.elapsed() < IDLE_INTERVAL {
                sleep(CONTROL_INTERVAL).await;
            }
        }
        sleep(IDLE_INTERVAL).await;
    }
}
