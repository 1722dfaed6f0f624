//! The two ends of a membership connection: the watcher, and the compute that announces its state.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{SinkExt, StreamExt};
use porthold_core::{Error, Result};
use porthold_net::{FramedConnection, FramedService, FramedServiceId, describe_connection_error};
use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use super::Membership;
use super::hot_lists::Outbox;
use super::list_chunks::{ListAssembler, take_chunk};
use super::messages::{Announcement, ComputeAddress, MAX_MESSAGE_BYTES};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Limits a compute to 200 heartbeats a second in all.
const HEARTBEAT_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(5);
/// A compute that is silent for this many of its intervals is absent.
const SILENT_HEARTBEAT_COUNT: u32 = 4;
/// Bounds connecting, sending, and the rest of a silence, after which the connection is closed.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A compute that starts connects to this one, which ends the delay.
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// How often an announcement lists the computes, for those that are in neither's cluster file.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);

async fn run_with_timeout<T>(operation: impl Future<Output = Result<T>>) -> Result<T> {
    let describe = |_| Error::Unavailable(format!("no progress in {CONNECTION_TIMEOUT:?}"));
    timeout(CONNECTION_TIMEOUT, operation).await.map_err(describe)?
}

/// Cancel safe.
async fn receive_message<T: Message + Default>(connection: &mut FramedConnection) -> Result<T> {
    let frame = connection.next().await.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
    T::decode(frame.map_err(describe_connection_error)?)
        .map_err(|error| Error::Corrupt(format!("membership message: {error}")))
}

async fn send_message(connection: &mut FramedConnection, message: &impl Message) -> Result<()> {
    let body = message.encode_to_vec();
    run_with_timeout(async { connection.send(&body[..]).await.map_err(describe_connection_error) })
        .await
}

impl Membership {
    /// Follows the state of compute `index`, whose admin port is at `address`. Runs until it is cancelled.
    pub(super) async fn watch_compute(self: Arc<Self>, index: usize, address: String) {
        loop {
            let mut new_watchers = self.new_watchers.subscribe();
            let Err(error) = self.receive_announcements(index, &address).await;
            tracing::debug!(address, %error, "cannot watch a compute");
            self.update_directory(|directory| directory.record_failure(index, Instant::now()));
            let wait_for_start = async { while new_watchers.recv().await != Ok(index) {} };
            let _ = timeout(RECONNECT_DELAY.mul_f64(rand::random_range(0.5..1.5)), wait_for_start)
                .await;
        }
    }

    async fn receive_announcements(&self, index: usize, address: &str) -> Result<Infallible> {
        let connect =
            self.transport.connect_framed(address, self.identity, FramedServiceId::Membership);
        let mut connection = run_with_timeout(connect).await?;
        connection.codec_mut().max_body_bytes = MAX_MESSAGE_BYTES;
        send_message(&mut connection, &self.get_local_address()).await?;
        let name = self.directory.lock().get_node(index).name.clone();
        let mut assembler = ListAssembler::default();
        let mut interval = MIN_HEARTBEAT_INTERVAL;
        loop {
            let announcement = self.receive_announcement(index, &mut connection, interval).await?;
            interval = Duration::from_millis(announcement.interval_ms.into());
            if announcement.name != name {
                return Err(Error::Invalid(format!(
                    "{address} is the address of {}, not of {name}",
                    announcement.name
                )));
            }
            // Before the state, whose change makes this replica compute a list for the other.
            self.hot_lists.record_max_sent_pages(index, announcement.max_list_pages as usize);
            self.record_state(index, announcement.state());
            self.hot_lists.record_acknowledgement(index, announcement.loaded_list_id);
            if let Some(chunk) = announcement.list_chunk
                && let Some(list) =
                    assembler.append_chunk(chunk, self.hot_lists.get_max_received_pages())
            {
                self.hot_lists.record_list(index, list);
            }
            if !announcement.computes.is_empty() {
                self.update_directory(|directory| directory.add_computes(announcement.computes));
            }
        }
    }

    /// Waits for the next announcement of compute `index`, which is absent while it is silent.
    async fn receive_announcement(
        &self,
        index: usize,
        connection: &mut FramedConnection,
        interval: Duration,
    ) -> Result<Announcement> {
        if let Ok(result) =
            timeout(SILENT_HEARTBEAT_COUNT * interval, receive_message(connection)).await
        {
            return result;
        }
        self.update_directory(|directory| directory.record_failure(index, Instant::now()));
        run_with_timeout(receive_message(connection)).await
    }

    fn get_local_address(&self) -> ComputeAddress {
        let directory = self.directory.lock();
        directory.get_node(directory.local_index).into()
    }

    /// Returns the service of the admin port through which other computes watch this one.
    pub(crate) fn create_service(self: &Arc<Self>) -> FramedService {
        let membership = self.clone();
        let handler = move |connection| -> BoxFuture<'static, ()> {
            let membership = membership.clone();
            Box::pin(async move {
                let Err(error) = membership.send_announcements(connection).await;
                tracing::debug!(%error, "a watcher's connection has ended");
            })
        };
        FramedService {
            id: FramedServiceId::Membership,
            identity: self.identity,
            handler: Arc::new(handler),
        }
    }

    /// Returns the time to the next multiple of `interval`, so that one wake-up sends to all watchers.
    fn compute_heartbeat_delay(&self, interval: Duration) -> Duration {
        let phase_micros = self.created_at.elapsed().as_micros() % interval.as_micros();
        interval - Duration::from_micros(phase_micros as u64)
    }

    async fn send_announcements(&self, mut connection: FramedConnection) -> Result<Infallible> {
        let watcher: ComputeAddress = run_with_timeout(receive_message(&mut connection)).await?;
        let record_watcher =
            || self.update_directory(|it| it.record_watcher(watcher.clone(), Instant::now()));
        let watcher_index = record_watcher();
        let _ = self.new_watchers.send(watcher_index);
        let name = self.get_local_address().name;
        let mut changes = self.subscribe();
        let mut outbox = self.hot_lists.subscribe_outbox(watcher_index);
        let mut last_list_id = 0;
        let mut unsent_list = None;
        let mut next_listing_at = Instant::now();
        loop {
            // A replaced compute's predecessor may have become silent only since the last time.
            if ComputeAddress::from(self.directory.lock().get_node(watcher_index)) != watcher {
                record_watcher();
            }
            let state = self.get_local_state();
            let now = Instant::now();
            let Outbox { list, loaded_list_id } = outbox.borrow_and_update().clone();
            let mut new_list = list.filter(|list| list.id != last_list_id);
            if unsent_list.is_none()
                && let Some(list) = new_list.take()
            {
                last_list_id = list.id;
                unsent_list = Some(list);
            }
            let member_count = self.get_view().list_members().len() as u32;
            let interval = MIN_HEARTBEAT_INTERVAL.max(HEARTBEAT_INTERVAL_PER_MEMBER * member_count);
            let mut announcement = Announcement {
                name: name.clone(),
                state: state.into(),
                computes: Vec::new(),
                interval_ms: interval.as_millis() as u32,
                loaded_list_id,
                max_list_pages: self.hot_lists.get_max_received_pages() as u64,
                list_chunk: take_chunk(&mut unsent_list),
            };
            if now >= next_listing_at {
                next_listing_at = now + LISTING_INTERVAL;
                announcement.computes = self.directory.lock().list_contacted_computes(now);
            }
            send_message(&mut connection, &announcement).await?;
            if unsent_list.is_none() && new_list.is_none() {
                tokio::select! {
                    () = sleep(self.compute_heartbeat_delay(interval)) => {}
                    _ = outbox.changed() => {}
                    _ = changes.wait_for(|()| self.get_local_state() != state) => {}
                }
            }
        }
    }
}
