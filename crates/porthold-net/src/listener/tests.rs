//! The listener's rules, on a socket that always has a connection waiting and a virtual clock.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Waker};

use porthold_core::metrics::Registry;
use tokio::time::timeout;

use super::*;

const PENDING_TIMEOUT: Duration = Duration::from_secs(8);

/// Fails `error_count` times, then returns `connection_count` connections, and then none.
#[derive(Default)]
struct MockSocket {
    error_count: usize,
    connection_count: usize,
    call_count: Arc<AtomicUsize>,
}

impl Accept for MockSocket {
    type Stream = RawFd;

    async fn accept_stream(&self) -> io::Result<RawFd> {
        match self.call_count.fetch_add(1, SeqCst).checked_sub(self.error_count) {
            None => Err(rustix::io::Errno::MFILE.into()),
            Some(index) if index < self.connection_count => Ok(-1),
            Some(_) => std::future::pending().await,
        }
    }
}

fn create_listener(limits: ConnectionLimits, connection_count: usize) -> Listener<MockSocket> {
    let socket = MockSocket { connection_count, ..MockSocket::default() };
    Listener::new(socket, ConnectionTable::new(limits), Some(PENDING_TIMEOUT))
}

async fn accept_for(
    listener: &mut Listener<MockSocket>,
    duration: Duration,
) -> Vec<ConnectionPermit> {
    let mut permits = Vec::new();
    let accept_all = async {
        loop {
            permits.push(listener.accept_connection().await.1);
        }
    };
    timeout(duration, accept_all).await.unwrap_err();
    permits
}

fn list_evicted_ids(permits: &[ConnectionPermit]) -> Vec<u64> {
    let mut context = Context::from_waker(Waker::noop());
    let evicted = permits.iter().filter(|permit| permit.poll_eviction(&mut context).is_ready());
    evicted.map(ConnectionPermit::get_id).collect()
}

#[tokio::test(start_paused = true)]
async fn evicts_the_oldest_pending_connections_and_accepts_only_after_they_close() {
    let mut listener = create_listener(ConnectionLimits::new(64), usize::MAX);
    let mut permits = accept_for(&mut listener, Duration::from_millis(50)).await;
    assert_eq!((permits.len(), list_evicted_ids(&permits)), (64, vec![]));
    permits[0].establish(PeerKind::Client).unwrap();

    assert!(accept_for(&mut listener, Duration::from_secs(1)).await.is_empty());
    assert_eq!(list_evicted_ids(&permits), [2, 3]);
    permits[1].establish(PeerKind::Client).unwrap();
    assert!(accept_for(&mut listener, Duration::from_secs(1)).await.is_empty());
    assert_eq!(list_evicted_ids(&permits), [3, 4]);
    permits.drain(2..4);
    assert_eq!(accept_for(&mut listener, Duration::from_secs(1)).await.len(), 2);
    assert_eq!(list_evicted_ids(&permits), [5, 6]);
}

#[tokio::test(start_paused = true)]
async fn times_out_only_pending_connections_and_does_not_count_a_pause() {
    let mut listener = create_listener(ConnectionLimits::new(64), 2);
    let permits = accept_for(&mut listener, PENDING_TIMEOUT / 2).await;
    permits[0].establish(PeerKind::Client).unwrap();
    tokio::time::advance(100 * PENDING_TIMEOUT).await;
    accept_for(&mut listener, PENDING_TIMEOUT / 4).await;
    assert_eq!(list_evicted_ids(&permits), [0; 0]);
    accept_for(&mut listener, PENDING_TIMEOUT / 2).await;
    assert_eq!(list_evicted_ids(&permits), [2]);
}

#[tokio::test(start_paused = true)]
async fn keeps_room_for_nodes_and_for_pending_connections() {
    let mut listener = create_listener(ConnectionLimits::new(64).limit_clients(32), 60);
    let mut permits = accept_for(&mut listener, Duration::from_secs(1)).await;
    let count_established = |permits: &[ConnectionPermit], kind| {
        permits.iter().filter(|permit| permit.establish(kind).is_ok()).count()
    };
    assert_eq!(count_established(&permits, PeerKind::Client), 32);
    assert_eq!(count_established(&permits, PeerKind::Node), 56);
    permits.remove(0);
    assert_eq!(count_established(&permits, PeerKind::Client), 56);

    drop(permits);
    let mut metrics = Registry::new();
    listener.table.collect_metrics("port", &mut metrics);
    assert_eq!(metrics["port_client_connections"] + metrics["port_pending_connections"], 0.0);
    assert_eq!(metrics["port_refused_connections_total"], 28.0 + 4.0 + 3.0);
}

#[tokio::test(start_paused = true)]
async fn retries_after_accept_errors_without_spinning() {
    let socket = MockSocket { error_count: 100, connection_count: 1, ..MockSocket::default() };
    let call_count = socket.call_count.clone();
    let mut listener = Listener::new(socket, ConnectionTable::new(ConnectionLimits::new(8)), None);
    assert!(accept_for(&mut listener, 10 * RETRY_DELAY).await.is_empty());
    assert!(call_count.load(SeqCst) <= 11);
    assert_eq!(accept_for(&mut listener, 100 * RETRY_DELAY).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn evicts_a_released_connection_only_from_a_full_port() {
    for (connection_count, expected_ids) in [(2, &[][..]), (8, &[1])] {
        let mut listener =
            create_listener(ConnectionLimits::new(8).limit_clients(1), connection_count);
        let permits = accept_for(&mut listener, Duration::from_millis(50)).await;
        for permit in &permits {
            permit.establish(PeerKind::Client).unwrap();
            permit.release_slot();
        }
        accept_for(&mut listener, 2 * PENDING_TIMEOUT).await;
        assert_eq!(list_evicted_ids(&permits), expected_ids);
    }
}

#[tokio::test(start_paused = true)]
async fn readers_leave_half_of_the_clients_connections() {
    let mut listener = create_listener(ConnectionLimits::new(64).limit_clients(8), 30);
    let mut permits = accept_for(&mut listener, Duration::from_secs(1)).await;
    let count_established = |permits: &[ConnectionPermit], kind| {
        permits.iter().filter(|permit| permit.establish(kind).is_ok()).count()
    };
    assert_eq!(count_established(&permits[..10], PeerKind::Reader), 4);
    assert_eq!(count_established(&permits[10..20], PeerKind::Client), 4);
    permits.remove(0);
    assert_eq!(count_established(&permits[20..], PeerKind::Reader), 1);
}
