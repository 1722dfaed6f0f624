//! Clients, links and servers of limited capacity, in virtual time. The clients run the real policy.
//!
//! A server has a priority queue for its processor. Its link is a queue in order of arrival with no
//! bound, which knows no priority and no deadline: only the clients can keep it short.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use porthold_core::{Error, Lsn, Priority, Result};
use porthold_routing::{Counters, Dispatcher, EndpointSet, Request, RequestOptions};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

const STEP_SECONDS: f64 = 0.0002;
const HEARTBEAT_STEPS: u64 = 250;
/// The steps between two stalls of a client.
const RUNNING_STEPS: u64 = 10;
const TIMEOUT: Duration = Duration::from_secs(1);
/// The log grows by one LSN in each step.
const INITIAL_LSN: u64 = 1 << 20;

/// The state of a server at one time.
#[derive(Clone)]
pub struct Conditions {
    pub reads_per_second: f64,
    /// The processor refuses a request if this many of its priority wait.
    pub queue_limit: usize,
    pub link_replies_per_second: f64,
    /// Added to the usual 1 to 5 ms. It takes no capacity.
    pub delay_seconds: f64,
    /// A further delay is uniform up to this.
    pub jitter_seconds: f64,
    pub lag_seconds: f64,
    pub is_paused: bool,
    /// Whether its connections break, which loses their requests.
    pub is_down: bool,
    /// What it answers: whether the reply is valid, or at once an error.
    pub reply: Result<bool>,
}

pub const HEALTHY: Conditions = Conditions {
    reads_per_second: 100_000.0,
    queue_limit: 8192,
    link_replies_per_second: 100_000.0,
    delay_seconds: 0.0,
    jitter_seconds: 0.0,
    lag_seconds: 0.0,
    is_paused: false,
    is_down: false,
    reply: Ok(true),
};

/// The open-loop load of one client.
#[derive(Clone, Copy)]
pub struct Load {
    /// Requests a second, by priority.
    pub rates: [f64; 3],
    /// Whether it applies the cache's admission rule.
    pub has_admission: bool,
    pub has_affinity: bool,
    pub is_distant: bool,
    pub prefers_first_server: bool,
    /// While it has load, the client alternately runs briefly and stalls for up to this long.
    pub max_stall_seconds: f64,
    /// At most `TIMEOUT`.
    pub timeout: Duration,
    /// How long ago the log reached the LSN that a request needs. Requests alternate between the two.
    pub need_age_seconds: [f64; 2],
}

impl Load {
    pub fn new(priority: Priority, rate: f64) -> Self {
        let mut rates = [0.0; 3];
        rates[priority as usize] = rate;
        Self {
            rates,
            has_admission: true,
            has_affinity: false,
            is_distant: false,
            prefers_first_server: false,
            max_stall_seconds: 0.0,
            timeout: TIMEOUT,
            need_age_seconds: [100.0; 2],
        }
    }
}

#[derive(Clone, Copy)]
pub struct Read {
    pub options: RequestOptions,
    pub start_seconds: f64,
}

impl Request for Read {
    type Reply = bool;

    fn get_options(&self) -> RequestOptions {
        self.options
    }

    fn validate_reply(&self, &is_valid: &bool) -> Result<()> {
        if is_valid { Ok(()) } else { Err(Error::Corrupt("interval".into())) }
    }
}

pub struct Outcome {
    pub client: usize,
    pub read: Read,
    pub end_seconds: f64,
    pub result: Result<bool>,
}

#[derive(Default)]
pub struct History {
    pub outcomes: Vec<Outcome>,
    /// Every attempt with its server, in the order of sending.
    pub attempts: Vec<(usize, Read)>,
    pub counters: Vec<Counters>,
}

impl History {
    /// Returns the successes a second of `priority` that ended in `seconds`.
    pub fn measure_goodput(&self, priority: Priority, seconds: Range<f64>) -> f64 {
        let is_counted = |it: &&Outcome| {
            it.result.is_ok()
                && it.read.options.priority == priority
                && seconds.contains(&it.end_seconds)
        };
        self.outcomes.iter().filter(is_counted).count() as f64 / (seconds.end - seconds.start)
    }

    /// Returns the number of requests that started at or after `start_seconds` and failed.
    pub fn count_failures(&self, start_seconds: f64) -> usize {
        let is_counted =
            |it: &&Outcome| it.result.is_err() && it.read.start_seconds >= start_seconds;
        self.outcomes.iter().filter(is_counted).count()
    }

    /// Returns a `quantile` of the latency in seconds of the selected requests.
    pub fn measure_latency(&self, quantile: f64, is_selected: impl Fn(&Outcome) -> bool) -> f64 {
        let selected = self.outcomes.iter().filter(|it| is_selected(it));
        let mut latencies: Vec<_> =
            selected.map(|it| it.end_seconds - it.read.start_seconds).collect();
        latencies.sort_by(f64::total_cmp);
        latencies[((latencies.len() - 1) as f64 * quantile) as usize]
    }

    /// Returns the share of `server` in the attempts of the requests that started in `seconds`.
    pub fn measure_share(&self, server: usize, seconds: Range<f64>) -> f64 {
        let attempts =
            self.attempts.iter().filter(|(_, read)| seconds.contains(&read.start_seconds));
        attempts.clone().filter(|it| it.0 == server).count() as f64 / attempts.count() as f64
    }
}

struct Message {
    client: usize,
    id: u64,
    options: RequestOptions,
    reply: Result<bool>,
}

/// A client's last stall, and the replies that it has not read, each with its server.
#[derive(Default)]
struct Stall {
    steps: Range<u64>,
    replies: Vec<(usize, u64, Result<bool>)>,
}

#[derive(Default)]
struct Server {
    /// The requests that it has not read, or whose LSN it has not applied.
    arrivals: Vec<Message>,
    processor: [VecDeque<Message>; 3],
    delayed: BTreeMap<u64, Vec<Message>>,
    link: VecDeque<Message>,
    processor_credit: f64,
    link_credit: f64,
}

fn count_steps(seconds: f64) -> u64 {
    (seconds / STEP_SECONDS) as u64
}

impl Server {
    /// Runs one step, and returns the replies that reach their clients.
    fn run_step(
        &mut self,
        conditions: &Conditions,
        step: u64,
        applied_lsn: Lsn,
        random: &mut SmallRng,
    ) -> Vec<Message> {
        for message in self.arrivals.extract_if(.., |it| it.options.need_lsn <= applied_lsn) {
            let queue = &mut self.processor[message.options.priority as usize];
            let is_full = queue.len() >= conditions.queue_limit;
            let reply = if is_full {
                Err(Error::Overloaded { retry_after_ms: 20 })
            } else {
                conditions.reply.clone()
            };
            if reply.is_ok() { queue } else { &mut self.link }
                .push_back(Message { reply, ..message });
        }
        self.processor_credit =
            self.processor_credit.min(1.0) + conditions.reads_per_second * STEP_SECONDS;
        while self.processor_credit >= 1.0
            && let Some(message) = self.processor.iter_mut().find_map(VecDeque::pop_front)
        {
            self.processor_credit -= 1.0;
            let delay = random.random_range(0.001..0.005 + conditions.jitter_seconds)
                + conditions.delay_seconds;
            self.delayed.entry(step + count_steps(delay)).or_default().push(message);
        }
        while let Some(due) = self.delayed.first_entry().filter(|it| *it.key() <= step) {
            self.link.extend(due.remove());
        }
        self.link_credit =
            self.link_credit.min(1.0) + conditions.link_replies_per_second * STEP_SECONDS;
        let mut replies = Vec::new();
        while let Some(message) = self.link.pop_front_if(|_| self.link_credit >= 1.0) {
            self.link_credit -= f64::from(message.reply.is_ok());
            replies.push(message);
        }
        replies
    }
}

thread_local! {
    static SEED: Cell<u64> =
        std::env::var("PORTHOLD_SEED").map_or(1, |seed| seed.parse().unwrap()).into();
}

/// Sets the seed of this thread's later simulations.
pub fn set_seed(seed: u64) {
    println!("seed={seed}");
    SEED.set(seed);
}

/// Offers `loads` for `seconds`, and runs until every request has ended. `get_conditions` takes a
/// server's index and the time in seconds.
///
/// Asserts that each request ends once and by its deadline, that no invalid reply is returned, and
/// that at most 5% of the requests are hedged.
pub fn simulate(
    loads: &[Load],
    server_count: usize,
    seconds: f64,
    get_conditions: impl Fn(usize, f64) -> Conditions,
) -> History {
    let (origin, mut random) = (Instant::now(), SmallRng::seed_from_u64(SEED.get()));
    let names = (0..server_count).map(|index| format!("server-{index}"));
    let create_client = |load: &Load| {
        let mut endpoints = EndpointSet::new(names.clone(), random.random());
        endpoints.set_preference(server_count - 1, load.prefers_first_server.into());
        Dispatcher::new(endpoints, origin)
    };
    let mut clients: Vec<Dispatcher<Read>> = loads.iter().map(create_client).collect();
    let mut servers: Vec<_> = (0..server_count).map(|_| Server::default()).collect();
    let (mut history, mut expected_count) = (History::default(), 0);
    let mut stalls: Vec<_> = loads.iter().map(|_| Stall::default()).collect();
    for step in 0..count_steps(seconds + TIMEOUT.as_secs_f64() + 0.01) {
        let time = step as f64 * STEP_SECONDS;
        let now = origin + Duration::from_secs_f64(time);
        let find_lsn = |age_seconds| Lsn(INITIAL_LSN + step - count_steps(age_seconds));
        for (index, server) in servers.iter_mut().enumerate() {
            let conditions = get_conditions(index, time);
            if conditions.is_down {
                *server = Server::default();
                for client in &mut clients {
                    client.handle_disconnect(index, &Error::Unavailable("closed".into()), now);
                }
                continue;
            }
            let applied_lsn = find_lsn(conditions.lag_seconds);
            for client in clients.iter_mut().filter(|_| step % HEARTBEAT_STEPS == 0) {
                if !conditions.is_paused {
                    client.handle_progress(index, Some(applied_lsn), now);
                }
                client.check_silence(index, false, now);
            }
            if !conditions.is_paused {
                for Message { client, id, reply, .. } in
                    server.run_step(&conditions, step, applied_lsn, &mut random)
                {
                    clients[client].handle_progress(index, Some(applied_lsn), now);
                    match step <= stalls[client].steps.end {
                        true => stalls[client].replies.push((index, id, reply)),
                        false => clients[client].handle_reply(index, id, reply, now),
                    }
                }
            }
        }
        for (client, (dispatcher, load)) in clients.iter_mut().zip(loads).enumerate() {
            let Stall { steps, replies } = &mut stalls[client];
            if load.max_stall_seconds > 0.0 && time < seconds && step == steps.end + RUNNING_STEPS {
                *steps = step..step + random.random_range(1..count_steps(load.max_stall_seconds));
            }
            if steps.contains(&step) {
                continue;
            }
            for (index, id, reply) in replies.drain(..) {
                dispatcher.handle_reply(index, id, reply, now);
            }
            let step_count = 1 + if step == steps.end { step - steps.start } else { 0 };
            dispatcher.handle_timeout(now);
            for priority in [Priority::Commit, Priority::Demand, Priority::Prefetch] {
                let mean_count =
                    load.rates[priority as usize] * STEP_SECONDS * f64::from(time < seconds);
                for _ in 0..(mean_count * step_count as f64 + random.random::<f64>()) as usize {
                    let affinity = load.has_affinity.then(|| random.random_range(0..1000));
                    let (deadline, need_lsn) =
                        (now + load.timeout, find_lsn(load.need_age_seconds[expected_count % 2]));
                    let read = Read {
                        options: RequestOptions { priority, deadline, need_lsn, affinity },
                        start_seconds: time,
                    };
                    expected_count += 1;
                    if load.has_admission && dispatcher.estimate_wait(priority) > TIMEOUT / 2 {
                        dispatcher
                            .completions
                            .push((read, Err(Error::Overloaded { retry_after_ms: 20 })));
                    } else {
                        dispatcher.submit(read, now);
                    }
                }
            }
            for (index, server) in servers.iter_mut().enumerate() {
                dispatcher.set_distant(index, load.is_distant);
                while let Some((id, &read)) = dispatcher.poll_transmit(index, now) {
                    history.attempts.push((index, read));
                    server.arrivals.push(Message {
                        client,
                        id,
                        options: read.options,
                        reply: Ok(true),
                    });
                }
            }
            for (read, result) in dispatcher.completions.drain(..) {
                assert!(now < read.options.deadline + Duration::from_millis(2), "late {result:?}");
                assert_ne!(result, Ok(false), "an invalid reply was returned");
                history.outcomes.push(Outcome { client, read, end_seconds: time, result });
            }
        }
    }
    assert_eq!(history.outcomes.len(), expected_count);
    history.counters = clients.iter().map(Dispatcher::get_counters).collect();
    for counters in &history.counters {
        assert!(counters.hedges_total <= 16 + counters.requests_total / 20, "{counters:?}");
    }
    history
}
