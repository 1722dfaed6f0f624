//! `interface = "client"`: queries and commits through the client library, which routes and retries them.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use porthold_client::{
    Client, ClientOptions, Deadline, Error, NodeAddress, PageId, Pages, Query, Session, Slice,
};
use rand::Rng;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::task::{spawn_local, unconstrained};

use super::LoadState;
use super::connections::OperationKey;
use super::queries::FirstStep;
use super::session_pool::SessionPool;
use super::worker::Worker;
use crate::history::Failure;
use crate::protocol::{build_commit, classify_error, compute_slice_length};
use crate::request::Target;
use crate::scenario::ReadPosition;

/// A client of some of the computes.
struct Membership {
    client: Client,
    /// The compute index of each of the client's nodes, in ascending order.
    compute_indexes: Vec<usize>,
}

impl Membership {
    fn new(state: &LoadState, compute_indexes: Vec<usize>) -> Self {
        let nodes = (compute_indexes.iter().map(|&index| &state.computes[index]))
            .map(|node| NodeAddress { name: node.name.clone(), address: node.address.clone() });
        let options = ClientOptions {
            credentials: state.credentials.clone(),
            discovers_nodes: false,
            max_batch_delay: state.workload.max_batch_delay,
            ..ClientOptions::default()
        };
        Self { client: Client::with_nodes(nodes, options), compute_indexes }
    }
}

/// One load thread's clients.
pub(super) struct Library {
    /// Has every compute that the thread uses.
    full: Membership,
    /// Has every other one of those, for `partial_membership_share`.
    partial: Option<Membership>,
    state: Arc<LoadState>,
    worker: Weak<RefCell<Worker>>,
    sessions: RefCell<SessionPool>,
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
        let mut partial = None;
        if state.workload.partial_membership_share > 0.0 {
            let indexes = compute_indexes.iter().rev().step_by(2).rev().copied().collect();
            partial = Some(Membership::new(&state, indexes));
        }
        let full = Membership::new(&state, compute_indexes);
        let sessions = RefCell::new(SessionPool::new(&connection_counts[compute_count..]));
        Self { full, partial, state, worker, sessions }
    }

    pub fn get_client(&self) -> &Client {
        &self.full.client
    }

    pub fn is_fully_connected(&self) -> bool {
        let mut memberships = [&self.full].into_iter().chain(&self.partial);
        memberships.all(|it| it.client.list_nodes().iter().all(|node| node.is_ready))
    }

    /// Starts query `key` in `session`, and returns it with the compute indexes of its client's nodes.
    fn start_query<'a>(
        &'a self,
        worker: &mut Worker,
        key: usize,
        session: &'a Session,
    ) -> (Query<'a>, &'a [usize]) {
        let workload = &self.state.workload;
        let request = &worker.queries[key];
        let is_routed = workload.is_routed_by_page() && !request.is_for_writer;
        let membership = match &self.partial {
            Some(it) if is_routed && worker.rng.random_bool(workload.partial_membership_share) => {
                it
            }
            _ => &self.full,
        };
        let mut query = membership.client.start_query(session);
        if !is_routed {
            let node_index = membership.compute_indexes.binary_search(&request.get_target_index());
            query = query.prefer_node(node_index.expect("the client has every target"));
        } else if workload.route_each_step {
            query = query.route_each_step();
        } else if let Some(page) = request.find_key().filter(|_| workload.affinity) {
            query = query.with_key(PageId(page));
        }
        if workload.position == ReadPosition::Latest {
            query = query.at_latest();
        }
        (query, &membership.compute_indexes)
    }

    fn update_worker<T>(&self, update: impl FnOnce(&mut Worker) -> T) -> T {
        let worker = self.worker.upgrade().expect("tasks run only while the worker's loop does");
        update(&mut worker.borrow_mut())
    }

    fn to_deadline(&self, real_us: u64) -> Deadline {
        self.state.clock.to_instant(real_us).into()
    }

    /// Runs query `key`, which has a session, and then each query that the task is given. Tasks are
    /// reused, latest first, so that their memory stays in the CPU's cache.
    async fn run_queries(self: Rc<Self>, mut key: usize) {
        let mut slices = Vec::new();
        loop {
            let (target_index, session_index) = self.update_worker(|worker| {
                (worker.queries[key].get_target_index(), worker.queries[key].session_index)
            });
            let result = self.run_query(key, target_index, session_index, &mut slices).await;
            let (sender, receiver) = oneshot::channel();
            self.sessions.borrow_mut().idle_tasks.push(sender);
            if let Some(result) = result {
                let now_us = self.state.clock.get_real_us();
                self.update_worker(|worker| {
                    worker.finish_query(key, result.err(), now_us);
                    worker.release_session(&self, target_index, now_us);
                });
            }
            let Ok(next_key) = receiver.await else { return };
            key = next_key;
        }
    }

    /// Runs the steps of query `key`, and records their answers. Returns `None` if the query has been
    /// finished because it got no session after a wait.
    async fn run_query(
        self: &Rc<Self>,
        key: usize,
        target_index: usize,
        session_index: usize,
        slices: &mut Vec<Slice>,
    ) -> Option<Result<(), Failure>> {
        let session = self.update_worker(|worker| worker.load_session(session_index));
        let (mut query, compute_indexes) =
            self.update_worker(|worker| self.start_query(worker, key, &session));
        let mut is_first_step = true;
        // Attempts may overlap, so the last one need not be the one that is answered.
        let mut first_steps = SmallVec::<[FirstStep; 2]>::new();
        while let Some(step) = self.update_worker(|worker| worker.plan_step(self, key, slices)) {
            if let Some(wait_end) = step.wait_end {
                wait_end.await.ok()?;
            }
            query.set_deadline(self.to_deadline(step.deadline_us));
            let read = query.read_traced(slices, |node_index| {
                if is_first_step {
                    let now_us = self.state.clock.get_real_us();
                    self.update_worker(|worker| {
                        // Another call of the session may have ended since the last attempt.
                        session.advance_token(worker.sessions[session_index].library_token);
                        worker.record_first_step(key, compute_indexes[node_index], now_us);
                        first_steps.push(worker.queries[key].get_first_step());
                    });
                }
            });
            let result = read.await;
            let compute_index =
                query.get_node_index().map_or(target_index, |it| compute_indexes[it]);
            let recorded = self.update_worker(|worker| {
                if std::mem::take(&mut is_first_step) {
                    worker.store_session(session_index, &session);
                    let is_answered = |it: &&FirstStep| {
                        result.is_ok() && usize::from(it.compute_index) == compute_index
                    };
                    if let Some(&attempt) = first_steps.iter().rfind(is_answered) {
                        worker.queries[key].set_first_step(attempt);
                    }
                }
                worker.record_pages(key, compute_index, result)
            });
            if recorded != Ok(true) {
                return Some(recorded.map(drop));
            }
        }
        Some(Ok(()))
    }
}

struct Step {
    deadline_us: u64,
    /// Resolves once the wait that a trace has before this step is over, and the query has a session again.
    wait_end: Option<oneshot::Receiver<usize>>,
}

impl Worker {
    fn load_session(&self, session_index: usize) -> Session {
        Session::from_token(self.sessions[session_index].library_token)
    }

    fn store_session(&mut self, session_index: usize, session: &Session) {
        let token = &mut self.sessions[session_index].library_token;
        *token = session.get_token().max(*token);
    }

    /// Starts or continues query `key` once its target has a free session.
    pub(super) fn request_session(&mut self, library: &Rc<Library>, key: usize, now_us: u64) {
        let query = &mut self.queries[key];
        if query.target == Target::Writer {
            let node_index = library.get_client().get_primary_index().unwrap_or(0);
            query.target = Target::Compute(library.full.compute_indexes[node_index] as u16);
        }
        let target_index = query.get_target_index();
        library.sessions.borrow_mut().push_query(target_index, key);
        self.assign_sessions(library, target_index, now_us);
    }

    fn release_session(&mut self, library: &Rc<Library>, target_index: usize, now_us: u64) {
        library.sessions.borrow_mut().release_session(target_index);
        self.assign_sessions(library, target_index, now_us);
    }

    fn assign_sessions(&mut self, library: &Rc<Library>, target_index: usize, now_us: u64) {
        let sessions = &mut *library.sessions.borrow_mut();
        while let Some(key) = sessions.assign_session(target_index) {
            // Otherwise an overload gives every session to a query that is about to time out.
            if now_us > self.queries[key].origin_us + self.timeout_us / 2 {
                sessions.release_session(target_index);
                self.finish_query(key, Some(Failure::ClientTimeout), now_us);
            } else if let Some(task) =
                self.queries[key].wait_end.take().or_else(|| sessions.idle_tasks.pop())
            {
                task.send(key).expect("the task is waiting");
            } else {
                spawn_local(unconstrained(library.clone().run_queries(key)));
            }
        }
    }

    /// Replaces `slices` by those of the query's next read, if it has one.
    fn plan_step(
        &mut self,
        library: &Rc<Library>,
        key: usize,
        slices: &mut Vec<Slice>,
    ) -> Option<Step> {
        let query = Some(&mut self.queries[key]).filter(|query| !query.items.is_empty())?;
        let delay_us = query.prepare_read(&mut self.rng);
        slices.clear();
        for slice in query.get_requested_slices() {
            slices.push(Slice::new(PageId(slice.page), 0, compute_slice_length(slice)));
        }
        let mut step = Step { deadline_us: query.origin_us + self.timeout_us, wait_end: None };
        if delay_us > 0 {
            let ((sender, receiver), target_index) = (oneshot::channel(), query.get_target_index());
            (query.wait_end, step.wait_end) = (Some(sender), Some(receiver));
            // Tokio's timer would add up to 2 ms to the latency.
            let now_us = self.state.clock.get_real_us();
            self.timers.push(Reverse((now_us + delay_us, OperationKey::Query(key))));
            self.release_session(library, target_index, now_us);
        }
        Some(step)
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
        let mut commit = build_commit(
            &self.commits[key].record,
            self.state.start_unix_seconds,
            self.state.page_count,
        );
        let session_index = self.commits[key].session_index;
        let session = self.load_session(session_index);
        spawn_local(async move {
            let deadline = library.to_deadline(deadline_us);
            let result = library.get_client().commit_until(&session, &mut commit, deadline).await;
            let now_us = library.state.clock.get_real_us();
            library.update_worker(|worker| worker.store_session(session_index, &session));
            library.update_worker(|worker| match result {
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
