//! Carries peer reads over framed connections to the admin ports of the replicas in the membership.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use futures::{SinkExt, StreamExt};
use porthold_core::{DatabaseIdentity, Error, PageId, PageService, Result};
use porthold_net::{
    Delay, DelayQueue, FramedConnection, FramedServiceId, LazyTimer, Transport,
    describe_connection_error,
};
use porthold_peers::{PeerConnection, PeerNetwork};
use porthold_protocol::peer_reads::{MAX_FRAME_BYTES, PeerRequestHeader};
use porthold_server::NodeContext;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::membership::Membership;
use super::polling::WorkerPollers;

/// The most frames that one connection holds for their injected delay.
const MAX_DELAYED_FRAMES: usize = 1024;

pub(super) struct AdminPorts {
    membership: Arc<Membership>,
    pages: Arc<dyn PageService>,
    identity: DatabaseIdentity,
    transport: Transport,
    connection_permits: Arc<Semaphore>,
    pollers: Arc<WorkerPollers>,
}

impl AdminPorts {
    pub(super) fn new(
        context: &NodeContext,
        membership: Arc<Membership>,
        pages: Arc<dyn PageService>,
        pollers: Arc<WorkerPollers>,
    ) -> Self {
        let connection_limit = context.transport.descriptor_budget().peer_connections;
        Self {
            membership,
            pages,
            identity: context.cluster.get_identity(),
            transport: context.transport.clone_without_redirects(),
            connection_permits: Arc::new(Semaphore::new(connection_limit)),
            pollers,
        }
    }
}

impl PeerNetwork for AdminPorts {
    fn find_owner(&self, page: PageId) -> Option<usize> {
        // The primary is no member. Most pages that its commits miss are never queried.
        if !self.membership.has_peers() {
            return None;
        }
        let view = self.membership.get_view();
        view.find_owner(page).filter(|owner| !owner.is_local).map(|owner| owner.index)
    }

    fn find_previous_owner(&self, page: PageId) -> Option<usize> {
        if !self.membership.has_peers() {
            return None;
        }
        let view = self.membership.get_view();
        let previous_owner = view.find_previous_owner(page)?;
        view.find_owner(page).is_some_and(|owner| owner.is_local).then_some(previous_owner.index)
    }

    fn can_fetch_page(&self, page: PageId) -> bool {
        self.pages.get_applied_lsn(page).is_some()
    }

    fn prefers_fetches(&self) -> bool {
        crate::cpu_wait::prefers_fetches()
    }

    fn is_worker_backlogged(&self) -> bool {
        crate::queue_delay::is_worker_backlogged()
    }

    fn connect_peer(&self, peer_index: usize) -> BoxFuture<'_, Result<Box<dyn PeerConnection>>> {
        Box::pin(async move {
            let permit = self.connection_permits.clone().try_acquire_owned().map_err(|_| {
                Error::Unavailable("the open-file limit allows no more peer connections".into())
            })?;
            let address = {
                let view = self.membership.get_view();
                let member = view.find_member(peer_index);
                let describe = || Error::Unavailable("the peer has left the membership".into());
                member.ok_or_else(describe)?.admin_address.clone()
            };
            let frames =
                self.transport.connect_framed(&address, self.identity, FramedServiceId::PeerReads);
            Ok(Box::new(FramedPeer::new(frames.await?, permit, self.pollers.clone())) as _)
        })
    }
}

pub(super) struct FramedPeer {
    frames: FramedConnection,
    /// The received frames that wait for an injected delay.
    delayed_frames: Option<(DelayQueue<Bytes>, LazyTimer)>,
    pollers: Arc<WorkerPollers>,
    _permit: OwnedSemaphorePermit,
}

impl FramedPeer {
    pub(super) fn new(
        mut frames: FramedConnection,
        permit: OwnedSemaphorePermit,
        pollers: Arc<WorkerPollers>,
    ) -> Self {
        frames.codec_mut().max_body_bytes = MAX_FRAME_BYTES;
        Self { frames, delayed_frames: None, pollers, _permit: permit }
    }

    /// Holds each received frame of requests for `delay`.
    pub(super) fn with_delay(mut self, delay: &Delay) -> Self {
        if !delay.is_zero() {
            self.delayed_frames = Some((delay.create_queue(), LazyTimer::default()));
        }
        self
    }
}

fn receive_frame(
    frames: &mut FramedConnection,
    pollers: &WorkerPollers,
    context: &mut Context<'_>,
) -> Poll<Result<Bytes>> {
    let frame = ready!(frames.poll_next_unpin(context));
    pollers.get_current().record_message(Instant::now());
    let frame = frame.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
    Poll::Ready(frame.map_err(describe_connection_error))
}

impl PeerConnection for FramedPeer {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        let Some((queue, timer)) = &mut self.delayed_frames else {
            return receive_frame(&mut self.frames, &self.pollers, context);
        };
        while queue.len() < MAX_DELAYED_FRAMES
            && let Poll::Ready(frame) = receive_frame(&mut self.frames, &self.pollers, context)?
        {
            let header = PeerRequestHeader::decode(&mut &frame[..])?;
            queue.push_with_sender_clock(frame, Duration::from_micros(header.clock_micros));
        }
        if let Some(frame) = queue.pop_due(Instant::now()) {
            return Poll::Ready(Ok(frame));
        }
        let Some(due_at) = queue.get_next_due() else { return Poll::Pending };
        if self.pollers.get_current().try_schedule_wakeup(context.waker(), due_at) {
            return Poll::Pending;
        }
        ready!(timer.poll_until(context, due_at))?;
        Poll::Ready(Ok(queue.pop_due(Instant::now()).expect("the first frame is due")))
    }

    fn get_output(&mut self) -> &mut BytesMut {
        self.frames.write_buffer_mut()
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        self.frames.poll_flush_unpin(context).map_err(describe_connection_error)
    }
}
