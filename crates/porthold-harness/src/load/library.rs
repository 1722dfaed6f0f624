//! `interface = "client"`: queries and commits through the client library, which routes and retries them.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use porthold_client::{
    Client, ClientOptions, Deadline, Error, NodeAddress, PageId, Pages, Session, Slice,
};
use smallvec::SmallVec;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_local;
use tokio::time::timeout_at;

use super::LoadState;
use super::connections::OperationKey;
use super::worker::Worker;
use crate::history::Failure;
use crate::protocol::{build_commit, classify_error, compute_slice_length};
use crate::request::Target;
use crate::scenario::ReadPosition;

/// One load thread's client.
pub(super) struct Library {
    pub client: Client,
    state: Arc<LoadState>,
    worker: Weak<RefCell<Worker>>,
    /// The compute index of each of the client's nodes, in ascending order.
    compute_indexes: Vec<usize>,
    /// For each compute, this thread's part of the sessions that may have a query in flight.
    session_permits: Vec<Semaphore>,
}

impl Library {
    /// Connects to the computes that have any connection in `connection_counts`.
    pub fn new(
        state: Arc<LoadState>,
        worker: Weak<RefCell<Worker>>,
        connection_counts: &[usize],
    ) -> Self {
        let compute_count = state.computes.len();
        let compute_indexes = Vec::from_iter((0..compute_count).filter(|&index| {
            connection_counts[index..].iter().step_by(compute_count).any(|&count| count > 0)
        }));
        let nodes = (compute_indexes.iter().map(|&index| &state.computes[index]))
            .map(|node| NodeAddress { name: node.name.clone(), address: node.address.clone() });
        let options = ClientOptions {
            credentials: state.credentials.clone(),
            discovers_nodes: false,
            ..ClientOptions::default()
        };
        let session_permits =
            connection_counts[compute_count..].iter().map(|&count| Semaphore::new(count)).collect();
        let client = Client::with_nodes(nodes, options);
        Self { client, state, worker, compute_indexes, session_permits }
    }

    pub fn is_fully_connected(&self) -> bool {
        self.client.list_nodes().iter().all(|node| node.is_ready)
    }

    /// Calls `update` with the worker and the real time.
    fn update_worker<T>(&self, update: impl FnOnce(&mut Worker, u64) -> T) -> T {
        let worker = self.worker.upgrade().expect("tasks run only while the worker's loop does");
        update(&mut worker.borrow_mut(), self.state.clock.get_real_us())
    }

    fn to_deadline(&self, real_us: u64) -> Deadline {
        self.state.clock.to_instant(real_us).into()
    }

    /// Runs the steps of query `key`, and records their answers.
    async fn run_query(
        &self,
        key: usize,
        session: &Session,
        target: Target,
    ) -> Result<(), Failure> {
        let node_index = match target {
            Target::Writer => self.client.get_primary_index(),
            Target::Compute(index) => self.compute_indexes.binary_search(&index.into()).ok(),
        };
        let mut compute_index = self.compute_indexes[node_index.unwrap_or(0)];
        let session_permits = &self.session_permits[compute_index];
        let mut query = self.client.start_query(session).prefer_node(node_index.unwrap_or(0));
        if self.state.workload.position == ReadPosition::Latest {
            query = query.at_latest();
        }
        let (mut permit, mut slices) = (None, SmallVec::new());
        let mut step =
            self.update_worker(|worker, now_us| worker.plan_step(key, &mut slices, now_us));
        let mut is_first_step = true;
        while let Some(Step { deadline_us, wait_end }) = step {
            let deadline = self.to_deadline(deadline_us);
            if let Some(wait_end) = wait_end {
                permit = None;
                wait_end.await.expect("the worker keeps the sender until the wait ends");
            }
            permit = permit.or_else(|| session_permits.try_acquire().ok());
            if permit.is_none() {
                // Otherwise an overload gives every session to a query that is about to time out.
                let wait_deadline = deadline - self.state.workload.timeout / 2;
                let acquire = Box::pin(timeout_at(wait_deadline, session_permits.acquire()));
                permit = acquire.await.map_err(|_| Failure::ClientTimeout)?.ok();
            }
            query.set_deadline(deadline);
            let read = query.read_traced(&slices, |node_index| {
                compute_index = self.compute_indexes[node_index];
                if is_first_step {
                    self.update_worker(|it, now_us| {
                        it.record_first_step(key, compute_index, now_us)
                    });
                }
            });
            let result = read.await;
            is_first_step = false;
            step = self.update_worker(|worker, now_us| {
                let is_well_formed = worker.record_pages(key, compute_index, result)?;
                Ok(is_well_formed.then(|| worker.plan_step(key, &mut slices, now_us)).flatten())
            })?;
        }
        Ok(())
    }
}

struct Step {
    deadline_us: u64,
    /// Resolves at the end of the wait that a trace has before this step.
    wait_end: Option<oneshot::Receiver<()>>,
}

impl Worker {
    /// The library carries this token. The checker compares the answers with the worker's own copy.
    fn get_library_session(&mut self, session_index: usize) -> Rc<Session> {
        self.sessions[session_index].library_session.get_or_insert_default().clone()
    }

    pub(super) fn spawn_query(&mut self, library: Rc<Library>, key: usize) {
        let target = self.queries[key].target;
        let session = self.get_library_session(self.queries[key].session_index);
        spawn_local(async move {
            let result = library.run_query(key, &session, target).await;
            library.update_worker(|worker, now_us| worker.finish_query(key, result.err(), now_us));
        });
    }

    /// Replaces `slices` by those of the query's next read, if it has one.
    fn plan_step(
        &mut self,
        key: usize,
        slices: &mut SmallVec<[Slice; 5]>,
        now_us: u64,
    ) -> Option<Step> {
        let query = Some(&mut self.queries[key]).filter(|query| !query.items.is_empty())?;
        let delay_us = query.prepare_read(&mut self.rng);
        slices.clear();
        for slice in query.get_requested_slices() {
            slices.push(Slice::new(PageId(slice.page), 0, compute_slice_length(slice)));
        }
        // Tokio's timer would add up to 2 ms to the latency.
        let wait_end = (delay_us > 0).then(|| {
            let (sender, receiver) = oneshot::channel();
            query.wait_end = Some(sender);
            self.timers.push(Reverse((now_us + delay_us, OperationKey::Query(key))));
            receiver
        });
        Some(Step { deadline_us: query.origin_us + self.timeout_us, wait_end })
    }

    /// Returns false after a violation of the protocol.
    fn record_pages(
        &mut self,
        key: usize,
        compute_index: usize,
        result: Result<Pages, Error>,
    ) -> Result<bool, Failure> {
        let slices = self.queries[key].get_requested_slices();
        let answer = match result {
            Ok(pages) => {
                for (slice, answer) in slices.iter_mut().zip(pages.iter()) {
                    slice.set_answer(answer.page_lsn.0, answer.bytes);
                }
                Ok(pages.lsn().0)
            }
            Err(Error::Corrupt(defect)) => Err(defect),
            Err(error) => return Err(self.record_error(&error)),
        };
        Ok(self.record_answer(key, compute_index, answer))
    }

    fn record_error(&self, error: &Error) -> Failure {
        let message = error.to_string();
        self.state.error_examples.record_error(&message);
        classify_error(&message)
    }

    pub(super) fn spawn_commit(&mut self, library: Rc<Library>, key: usize, deadline_us: u64) {
        let mut commit = build_commit(&self.commits[key].record, self.state.page_count);
        let session = self.get_library_session(self.commits[key].session_index);
        spawn_local(async move {
            let deadline = library.to_deadline(deadline_us);
            let result = library.client.commit_until(&session, &mut commit, deadline).await;
            library.update_worker(|worker, now_us| match result {
                Ok(lsn) => worker.handle_acknowledgement(key, lsn.0, now_us),
                Err(error) => match (worker.record_error(&error), error) {
                    (_, Error::Expired(_)) => worker.handle_expired_id(key, now_us),
                    (failure, Error::Unknown(_)) => {
                        worker.handle_open_outcome(key, failure, now_us)
                    }
                    // The library promises that it did not commit, and the checker relies on that.
                    (failure, _) => worker.fail_commit(key, failure, now_us),
                },
            });
        });
    }
}
