//! Resolves `host:port`, and connects to whichever of its addresses answers first.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// Once a lookup has run for this long, connections use the result of the previous one.
const LOOKUP_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The wait for one address before the next is tried too, as in RFC 8305.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

/// What is known about one `host:port`.
#[derive(Default)]
struct Destination {
    /// The start of the last lookup. Its channel closes when it ends.
    lookup: Option<(Instant, watch::Receiver<()>)>,
    last_result: Option<LookupResult>,
    /// The address of the last connection, and the time that it took to connect.
    last_connection: Option<(SocketAddr, Duration)>,
}

/// Opens TCP connections. Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct Dialer(Arc<Mutex<HashMap<String, Destination>>>);

impl Dialer {
    /// Returns the addresses of `address`. A lookup outlives a cancelled call, and serves the next.
    pub(crate) async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let (started_at, mut completion, has_addresses) = self.join_lookup(address);
        if has_addresses {
            let _ = timeout_at(started_at + LOOKUP_GRACE_PERIOD, completion.changed()).await;
        } else {
            let _ = completion.changed().await;
        }
        let result = self.0.lock()[address].last_result.clone();
        let result = result.ok_or_else(|| io::Error::other("the name lookup was cancelled"))?;
        result.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Starts a lookup unless one is running. Also returns whether the previous one succeeded.
    fn join_lookup(&self, address: &str) -> (Instant, watch::Receiver<()>, bool) {
        let mut destinations = self.0.lock();
        let destination = destinations.entry(address.into()).or_default();
        destination.lookup.take_if(|(_, completion)| completion.has_changed().is_err());
        let (started_at, completion) = destination.lookup.get_or_insert_with(|| {
            let (sender, completion) = watch::channel(());
            let (dialer, address) = (self.clone(), address.to_owned());
            tokio::task::spawn_blocking(move || {
                let result = address.to_socket_addrs().map(Vec::from_iter).map_err(Arc::new);
                dialer.0.lock().entry(address).or_default().last_result = Some(result);
                drop(sender);
            });
            (Instant::now(), completion)
        });
        (*started_at, completion.clone(), matches!(destination.last_result, Some(Ok(_))))
    }

    /// Connects to `address`. The caller bounds the wait.
    pub(crate) async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let candidates = self.resolve_address(address).await?;
        let preferred = self.get_last_connection(address).map(|(peer, _)| peer);
        let mut candidates = order_candidates(candidates, preferred).into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut last_error = io::Error::other(format!("{address} has no IP address"));
        loop {
            attempts.extend(candidates.next().map(|peer| async move {
                let started_at = Instant::now();
                let stream = TcpStream::connect(peer).await?;
                io::Result::Ok((stream, (peer, started_at.elapsed())))
            }));
            tokio::select! {
                biased;
                outcome = attempts.next() => match outcome {
                    Some(Ok((stream, connection))) => {
                        let mut destinations = self.0.lock();
                        destinations.entry(address.into()).or_default().last_connection =
                            Some(connection);
                        return Ok(stream);
                    }
                    Some(Err(error)) => last_error = error,
                    None => return Err(last_error),
                },
                () = sleep(FALLBACK_DELAY), if candidates.len() > 0 => {}
            }
        }
    }

    /// Returns the IP address of the last connection to `address`, and its round trip.
    pub(crate) fn get_last_connection(&self, address: &str) -> Option<(SocketAddr, Duration)> {
        self.0.lock().get(address)?.last_connection
    }
}

/// Puts `preferred` first, and then alternates between IPv6 and IPv4.
fn order_candidates(
    mut candidates: Vec<SocketAddr>,
    preferred: Option<SocketAddr>,
) -> Vec<SocketAddr> {
    candidates.sort_by_key(|candidate| Some(*candidate) != preferred);
    let mut family_counts = [0; 2];
    let mut ranked = Vec::from_iter(candidates.into_iter().map(|candidate| {
        let count = &mut family_counts[usize::from(candidate.is_ipv4())];
        *count += 1;
        (*count, candidate)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, candidate)| candidate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alternates_families_after_the_preferred_address() {
        let [a, b, c, d] = ["[::1]:1", "[::1]:2", "127.0.0.1:3", "127.0.0.1:4"]
            .map(|text| text.parse::<SocketAddr>().unwrap());
        assert_eq!(order_candidates(vec![a, b, c, d], None), [a, c, b, d]);
        assert_eq!(order_candidates(vec![a, b, c, d], Some(d)), [d, a, b, c]);
    }
}
