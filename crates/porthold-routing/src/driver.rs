//! Shares a dispatcher between Tokio tasks: its lock, its timer and its wake-ups.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use porthold_core::{Priority, Result, Sink, Source, lock_spinning};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::{Dispatcher, EndpointSet, Request, RequestOptions};

/// A request, and where its result goes.
pub struct Call<R: Request> {
    /// What to send.
    pub request: R,
    sink: SinkHandle<R::Reply>,
    tag: u64,
}

/// A sink with a second reference count, which belongs to one driver. All workers share the sink's
/// own, so its cache line would move between them for each request.
type SinkHandle<Reply> = Arc<Arc<dyn Sink<Reply>>>;

/// A cache has two sinks for one driver.
const MAX_SINK_COUNT: usize = 4;

impl<R: Request> Request for Call<R> {
    type Reply = R::Reply;

    fn get_options(&self) -> RequestOptions {
        self.request.get_options()
    }

    fn validate_reply(&self, reply: &R::Reply) -> Result<()> {
        self.request.validate_reply(reply)
    }

    fn accepts_early_timeout(&self) -> bool {
        self.sink.accepts_early_timeout()
    }
}

struct State<R: Request> {
    dispatcher: Dispatcher<Call<R>>,
    /// For each endpoint, the task that sends to it and the number of unsent requests that wakes it.
    senders: Vec<Option<(Waker, usize)>>,
    /// The task of [`Driver::run_timers`], and the time for which it is armed.
    timer: Option<(Waker, Option<Instant>)>,
    /// The sinks of the latest batches of requests, oldest first.
    sinks: Vec<SinkHandle<R::Reply>>,
}

impl<R: Request> State<R> {
    fn get_sink_handle(&mut self, sink: &Arc<dyn Sink<R::Reply>>) -> SinkHandle<R::Reply> {
        if let Some(handle) = self.sinks.iter().find(|&handle| Arc::ptr_eq(&**handle, sink)) {
            return handle.clone();
        }
        if self.sinks.len() == MAX_SINK_COUNT {
            self.sinks.remove(0);
        }
        let handle = Arc::new(sink.clone());
        self.sinks.push(handle.clone());
        handle
    }
}

/// A [`Dispatcher`] that any thread may use. One task must run [`Self::run_timers`].
pub struct Driver<R: Request> {
    state: CachePadded<Mutex<State<R>>>,
    /// The dispatcher's estimates, for readers that must not take the lock.
    wait_micros: [AtomicU64; 3],
    /// The range of the queued demand reads' deadlines, from `created_at`. It is current while they have a wait.
    demand_deadline_micros: [AtomicU64; 2],
    created_at: Instant,
}

impl<R: Request> Driver<R> {
    /// As [`Dispatcher::new`].
    pub fn new(endpoints: EndpointSet) -> Self {
        let senders = vec![None; endpoints.get_count()];
        let dispatcher = Dispatcher::new(endpoints, Instant::now());
        Self {
            state: Mutex::new(State { dispatcher, senders, timer: None, sinks: Vec::new() }).into(),
            wait_micros: Default::default(),
            demand_deadline_micros: Default::default(),
            created_at: Instant::now(),
        }
    }

    /// Adds an endpoint that is not serving yet, and returns its index.
    pub fn add_endpoint(&self, name: &str) -> usize {
        self.update_state(|state, _| {
            state.senders.push(None);
            state.dispatcher.add_endpoint(name)
        })
    }

    /// Runs `request`, which continues if the future is dropped.
    pub async fn call(&self, request: R) -> Result<R::Reply> {
        let (sender, receiver) = oneshot::channel();
        self.start_request(request, Arc::new(ChannelSink(Some(sender).into())), 0);
        receiver.await.expect("every request completes")
    }

    /// Runs `change` under the lock, then wakes the tasks and delivers the results that it made ready.
    pub fn update<T>(&self, change: impl FnOnce(&mut Dispatcher<Call<R>>, Instant) -> T) -> T {
        self.update_state(|state, now| change(&mut state.dispatcher, now))
    }

    /// Resolves once `endpoint` has `count` unsent requests. Only the latest `waker` is woken.
    pub fn poll_unsent(&self, endpoint: usize, count: usize, waker: &Waker) -> Poll<()> {
        let mut state = lock_spinning(&self.state);
        if state.dispatcher.count_unsent(endpoint) >= count {
            return Poll::Ready(());
        }
        state.senders[endpoint] = Some((waker.clone(), count));
        Poll::Pending
    }

    /// Expires, hedges and resends requests, until it is dropped.
    pub async fn run_timers(&self) -> Infallible {
        let mut sleep = pin!(sleep_until(Instant::now()));
        poll_fn(|context| {
            loop {
                let next_timeout = self.update_state(|state, now| {
                    state.dispatcher.handle_timeout(now);
                    let next_timeout = state.dispatcher.get_next_timeout();
                    state.timer = Some((context.waker().clone(), next_timeout));
                    next_timeout
                });
                let Some(next_timeout) = next_timeout else { return Poll::Pending };
                sleep.as_mut().reset(next_timeout);
                std::task::ready!(sleep.poll_unpin(context));
            }
        })
        .await
    }

    /// Runs the future of `execute` for each attempt on `endpoint`, until it is dropped. `execute`
    /// runs under the lock, and its future outside it.
    pub async fn serve_endpoint<Reply>(
        &self,
        endpoint: usize,
        mut execute: impl FnMut(&R) -> Reply,
    ) -> Infallible
    where
        Reply: Future<Output = Result<R::Reply>>,
    {
        let (mut attempts, mut replies) = (FuturesUnordered::new(), Vec::new());
        poll_fn(|context| {
            loop {
                while let Poll::Ready(Some(reply)) = attempts.poll_next_unpin(context) {
                    replies.push(reply);
                }
                if replies.is_empty() {
                    std::task::ready!(self.poll_unsent(endpoint, 1, context.waker()));
                }
                self.update(|dispatcher, now| {
                    for (id, result) in replies.drain(..) {
                        dispatcher.handle_reply(endpoint, id, result, now);
                    }
                    while let Some((id, call)) = dispatcher.poll_transmit(endpoint, now) {
                        attempts.push(execute(&call.request).map(move |result| (id, result)));
                    }
                });
            }
        })
        .await
    }

    fn convert_to_micros(&self, time: Instant) -> u64 {
        (time - self.created_at).as_micros() as u64
    }

    fn update_state<T>(&self, change: impl FnOnce(&mut State<R>, Instant) -> T) -> T {
        let (now, mut wakers) = (Instant::now(), SmallVec::<[Waker; 4]>::new());
        let mut state = lock_spinning(&self.state);
        let output = change(&mut state, now);
        let State { dispatcher, senders, timer, .. } = &mut *state;
        for (endpoint, sender) in senders.iter_mut().enumerate() {
            let ready = sender.take_if(|(_, count)| dispatcher.count_unsent(endpoint) >= *count);
            wakers.extend(ready.map(|(waker, _)| waker));
        }
        if let Some(timeout) = dispatcher.get_next_timeout() {
            let late = timer.take_if(|(_, armed)| armed.is_none_or(|armed| timeout < armed));
            wakers.extend(late.map(|(waker, _)| waker));
        }
        for priority in [Priority::Commit, Priority::Demand, Priority::Prefetch] {
            let micros = dispatcher.estimate_wait(priority).as_micros() as u64;
            // A store would take the cache line from every reader.
            if self.wait_micros[priority as usize].load(Relaxed) != micros {
                self.wait_micros[priority as usize].store(micros, Relaxed);
            }
        }
        if self.wait_micros[Priority::Demand as usize].load(Relaxed) > 0 {
            let range = dispatcher.get_demand_deadline_range();
            let (first, last) = range.unwrap_or((self.created_at, self.created_at));
            self.demand_deadline_micros[0].store(self.convert_to_micros(first), Relaxed);
            self.demand_deadline_micros[1].store(self.convert_to_micros(last), Relaxed);
        }
        let completions = std::mem::take(&mut dispatcher.completions);
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
        deliver_results(completions);
        output
    }
}

impl<R: Request> Source<R, R::Reply> for Driver<R> {
    fn start_request(&self, request: R, sink: Arc<dyn Sink<R::Reply>>, tag: u64) {
        let call = Call { request, sink: Arc::new(sink), tag };
        self.update(|dispatcher, now| dispatcher.submit(call, now));
    }

    fn start_requests(
        &self,
        requests: &mut dyn Iterator<Item = (u64, R)>,
        sink: &Arc<dyn Sink<R::Reply>>,
    ) {
        self.update_state(|state, now| {
            let sink = state.get_sink_handle(sink);
            for (tag, request) in requests {
                state.dispatcher.submit(Call { request, sink: sink.clone(), tag }, now);
            }
        });
    }

    fn estimate_wait(&self, priority: Priority) -> Duration {
        Duration::from_micros(self.wait_micros[priority as usize].load(Relaxed))
    }

    fn estimate_wait_with_deadline(&self, priority: Priority, deadline: Instant) -> Duration {
        let wait = self.estimate_wait(priority);
        if priority != Priority::Demand || wait.is_zero() {
            return wait;
        }
        let [first, last] = self.demand_deadline_micros.each_ref().map(|it| it.load(Relaxed));
        wait.mul_f64(estimate_share_ahead(first, last, self.convert_to_micros(deadline)))
    }
}

/// Returns the share of a queue with deadlines from `first` to `last` that precedes `deadline`. It assumes
/// that they are evenly spaced, since counting them would need the lock.
fn estimate_share_ahead(first: u64, last: u64, deadline: u64) -> f64 {
    if deadline >= last || first >= last {
        return 1.0;
    }
    deadline.saturating_sub(first) as f64 / (last - first) as f64
}

/// Passes each run of `completions` for one sink to it in one call.
fn deliver_results<R: Request>(completions: Vec<(Call<R>, Result<R::Reply>)>) {
    let mut results =
        completions.into_iter().map(|(call, result)| (call.sink, (call.tag, result))).peekable();
    while let Some((sink, first)) = results.next() {
        let rest =
            std::iter::from_fn(|| Some(results.next_if(|next| Arc::ptr_eq(&next.0, &sink))?.1));
        sink.complete_requests(&mut std::iter::once(first).chain(rest));
    }
}

struct ChannelSink<Reply>(Mutex<Option<oneshot::Sender<Result<Reply>>>>);

impl<Reply: Send> Sink<Reply> for ChannelSink<Reply> {
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<Reply>)>) {
        results.zip(self.0.lock().take()).for_each(|((_, result), sender)| _ = sender.send(result));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_waits_only_for_earlier_deadlines() {
        let shares = [50, 100, 200, 500, 900].map(|it| estimate_share_ahead(100, 500, it));
        assert_eq!(shares, [0.0, 0.0, 0.25, 1.0, 1.0]);
    }

    #[test]
    fn request_waits_for_the_whole_queue_without_a_range_of_deadlines() {
        assert_eq!([(0, 0), (500, 400)].map(|it| estimate_share_ahead(it.0, it.1, 100)), [1.0; 2]);
    }
}
