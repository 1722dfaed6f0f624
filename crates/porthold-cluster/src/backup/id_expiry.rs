//! Chooses which dated ids expire in the import of a backup that has no commit ids.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use porthold_config::{NodeConfig, Role};
use porthold_core::IdAge;
use porthold_net::Transport;
use porthold_protocol::wire::ClockRequest;
use porthold_protocol::wire::clock_client::ClockClient;
use tokio::time::{Instant, sleep, timeout};

use crate::retry::{STALL_TIMEOUT, retry_until};
use crate::{Cluster, Error, Result};

const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the greatest age that is not [ahead of](IdAge::is_ahead_of) the present, once a new id
/// would have a greater one.
pub(super) async fn expire_dated_ids(cluster: &Cluster) -> Result<IdAge> {
    let transport = &Transport::new(cluster.credentials.clone());
    let read_age = || async {
        let nodes = cluster.config.list_nodes(Role::Log);
        let mut readings = join_all(nodes.map(|node| read_unix_seconds(transport, node))).await;
        readings.push(SystemTime::UNIX_EPOCH.elapsed().ok().map(|elapsed| elapsed.as_secs()));
        choose_age(&readings)
    };
    let age = retry_until(Instant::now() + STALL_TIMEOUT, read_age).await?;
    let ages = (age.0..=u32::MAX).map(IdAge);
    let last_age = ages.take_while(|it| !it.is_ahead_of(age.0.into())).fold(age, IdAge::max);
    sleep(Duration::from_secs(u64::from(last_age.0 - age.0) + 1)).await;
    Ok(last_age)
}

async fn read_unix_seconds(transport: &Transport, node: &NodeConfig) -> Option<u64> {
    let mut client = ClockClient::new(transport.connect(&node.address).ok()?);
    let reply = timeout(CLOCK_TIMEOUT, client.read_clock(ClockRequest {})).await.ok()?.ok()?;
    u64::try_from(reply.get_ref().unix_micros / 1_000_000).ok()
}

/// Returns the median of a majority of the clocks, so that no single one decides (invariant 16).
fn choose_age(readings: &[Option<u64>]) -> Result<IdAge> {
    let mut seconds = Vec::from_iter(readings.iter().flatten().copied());
    seconds.sort_unstable();
    let median = (seconds.len() > readings.len() / 2).then(|| seconds[seconds.len() / 2]);
    median.and_then(IdAge::from_unix_seconds).ok_or_else(|| {
        Error::Unavailable(format!(
            "too few clocks of the log nodes and this machine are usable: unix_seconds={readings:?}"
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_does_not_change_the_age() {
        for wrong in [Some(10), Some(9000)] {
            for last in [Some(500), None] {
                assert_eq!(choose_age(&[Some(500), wrong, Some(500), last]), Ok(IdAge(500)));
            }
            assert!(choose_age(&[None, wrong, Some(500), None]).is_err());
        }
    }
}
