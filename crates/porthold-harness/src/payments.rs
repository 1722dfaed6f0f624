//! The `payments` workload: dashboard queries and payments with Poisson arrivals.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, Zipf};
use smallvec::{SmallVec, smallvec};

use crate::layout::{locate_ledger, mix_bits};
use crate::request::{Item, QueryClass, Request, RequestKind, Target};
use crate::scenario::{Rates, Workload};

/// The smallest database that has room for the index pages, the accounts and the ledger.
pub const MIN_PAGE_COUNT: u64 = 10_000;
const MAX_ACCOUNT_COUNT: u64 = 16_000_000;
const PAGES_PER_ACCOUNT: u64 = 24;
/// A query reads this many of an account's pages, from its first.
const QUERIED_PAGES_PER_ACCOUNT: u32 = 5;
const ROOT_PAGE: u64 = 0;
const ZIPF_EXPONENT: f64 = 1.1;
/// The number of accounts that `Hot` queries draw from.
const HOT_ACCOUNT_COUNT: u64 = 64;

/// The accounts of a database. Below 390 million pages, their number shrinks in proportion.
#[derive(Clone, Debug)]
pub struct Accounts {
    page_count: u64,
    first_page: u64,
    count: u64,
    seed: u64,
    popularity: Zipf<f64>,
}

impl Accounts {
    pub fn new(page_count: u64, seed: u64) -> Self {
        assert!(page_count >= MIN_PAGE_COUNT);
        let first_page = (page_count / 390).clamp(2_000, 1_000_000);
        let count =
            ((locate_ledger(page_count) - first_page) / PAGES_PER_ACCOUNT).min(MAX_ACCOUNT_COUNT);
        let popularity = Zipf::new(count as f64, ZIPF_EXPONENT).expect("count is positive");
        Self { page_count, first_page, count, seed, popularity }
    }

    /// Returns the account with popularity rank `rank`, by a seeded permutation.
    fn permute_rank(&self, rank: u64) -> u64 {
        let bit_count = self.count.next_power_of_two().trailing_zeros();
        let mask = (1 << bit_count) - 1;
        let mut account = rank;
        // Each round is a bijection on `bit_count` bits; cycle walking restricts it to `count`.
        loop {
            for round in 0..3 {
                let key = mix_bits(self.seed.wrapping_add(round));
                account = account.wrapping_add(key).wrapping_mul(0x9E37_79B9_7F4A_7C15) & mask;
                account ^= account >> (bit_count / 2);
            }
            if account < self.count {
                return account;
            }
        }
    }

    fn draw_account(&self, class: QueryClass, rng: &mut SmallRng) -> u64 {
        match class {
            QueryClass::Regular => {
                self.permute_rank((self.popularity.sample(rng) as u64).clamp(1, self.count) - 1)
            }
            QueryClass::Hot => self.permute_rank(rng.random_range(0..HOT_ACCOUNT_COUNT)),
            QueryClass::Uniform | QueryClass::Random => rng.random_range(0..self.count),
        }
    }

    fn locate_account(&self, account: u64) -> u64 {
        self.first_page + PAGES_PER_ACCOUNT * account
    }

    fn locate_queried_pages(&self, account: u64) -> Item {
        Item::Pages { first: self.locate_account(account), count: QUERIED_PAGES_PER_ACCOUNT }
    }

    /// Returns every page that a query on an account can read, in ascending order.
    pub fn list_queried_pages(self) -> impl Iterator<Item = u64> {
        let inner_pages = locate_inner_page(0)..=locate_inner_page(self.count - 1);
        let leaves = locate_leaf(0)..=locate_leaf(self.count - 1);
        let account_pages = (0..self.count).flat_map(move |account| {
            let first = self.locate_account(account);
            first..first + u64::from(QUERIED_PAGES_PER_ACCOUNT)
        });
        [ROOT_PAGE].into_iter().chain(inner_pages).chain(leaves).chain(account_pages)
    }

    fn draw_query(&self, class: QueryClass, rng: &mut SmallRng) -> SmallVec<[Item; 8]> {
        if class == QueryClass::Random {
            return smallvec![Item::from_page(rng.random_range(0..self.page_count))];
        }
        let account = self.draw_account(class, rng);
        let end_step = Item::EndStep { wait_us: 0 };
        smallvec![
            Item::from_page(ROOT_PAGE),
            end_step,
            Item::from_page(locate_inner_page(account)),
            end_step,
            Item::from_page(locate_leaf(account)),
            end_step,
            self.locate_queried_pages(account),
        ]
    }
}

fn locate_inner_page(account: u64) -> u64 {
    1 + account / 1_000_000
}

fn locate_leaf(account: u64) -> u64 {
    1_000 + account / 1_000
}

#[derive(Clone, Copy)]
enum Arrival {
    Payment,
    Rewrite,
    Query(QueryClass),
}

/// The part of the workload that one load thread generates.
#[derive(Clone, Debug)]
pub struct Partition {
    /// Distinguishes this thread's random numbers from those of all threads, machines and runs.
    pub stream_number: u64,
    /// The queries' targets.
    pub targets: Vec<Target>,
    /// This thread's fraction of the queries to each target.
    pub query_fraction: f64,
    /// This thread's fraction of the commits.
    pub commit_fraction: f64,
    pub session_count: u32,
}

/// An iterator over one partition's requests.
pub struct PaymentsGenerator {
    accounts: Accounts,
    partition: Partition,
    /// The end time and rates of each remaining phase, the current one last.
    phases: Vec<(u64, Rates)>,
    time_us: f64,
    rng: SmallRng,
}

impl PaymentsGenerator {
    pub fn new(workload: &Workload, accounts: Accounts, partition: Partition) -> Self {
        let mut phases = workload.list_phases();
        phases.reverse();
        let rng = SmallRng::seed_from_u64(mix_bits(accounts.seed) ^ partition.stream_number);
        Self { accounts, partition, phases, time_us: 0.0, rng }
    }

    /// Advances to the next arrival and returns its kind.
    fn draw_arrival(&mut self) -> Option<Arrival> {
        loop {
            let (end_us, rates) = *self.phases.last()?;
            // Another generator may have advanced a shared schedule past this phase.
            if self.time_us >= end_us as f64 {
                self.phases.pop();
                continue;
            }
            let scale = self.partition.query_fraction * self.partition.targets.len() as f64;
            let streams = [
                (Arrival::Payment, rates.commits as f64 * self.partition.commit_fraction),
                (Arrival::Rewrite, rates.rewrites as f64 * self.partition.commit_fraction),
                (Arrival::Query(QueryClass::Regular), rates.queries as f64 * scale),
                (Arrival::Query(QueryClass::Hot), rates.hot_queries as f64 * scale),
                (Arrival::Query(QueryClass::Uniform), rates.uniform_queries as f64 * scale),
                (Arrival::Query(QueryClass::Random), rates.random_queries as f64 * scale),
            ];
            let total_rate: f64 = streams.iter().map(|(_, rate)| rate).sum();
            self.time_us += self.rng.sample::<f64, _>(Exp1) * 1e6 / total_rate;
            if total_rate == 0.0 || self.time_us >= end_us as f64 {
                // The process is memoryless, so it restarts exactly at the phase boundary.
                self.time_us = end_us as f64;
                continue;
            }
            let mut remainder = self.rng.random::<f64>() * total_rate;
            for (arrival, rate) in streams {
                if remainder < rate {
                    return Some(arrival);
                }
                remainder -= rate;
            }
        }
    }
}

impl Iterator for PaymentsGenerator {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let arrival = self.draw_arrival()?;
        Some(self.draw_request(arrival))
    }
}

impl PaymentsGenerator {
    /// Takes the next request of a schedule that several generators of one partition share.
    /// `position` holds the bits of the last request's time, from which alone the next request
    /// follows. So the schedule does not depend on which generator takes which request.
    pub fn take_shared_request(&mut self, position: &AtomicU64) -> Option<Request> {
        let stream_seed = mix_bits(mix_bits(self.accounts.seed) ^ self.partition.stream_number);
        let mut time_bits = position.load(Relaxed);
        loop {
            self.rng = SmallRng::seed_from_u64(stream_seed ^ mix_bits(time_bits));
            self.time_us = f64::from_bits(time_bits);
            let arrival = self.draw_arrival()?;
            // A gap below the precision of the time would repeat one request forever.
            let next_bits = self.time_us.to_bits().max(time_bits + 1);
            match position.compare_exchange(time_bits, next_bits, Relaxed, Relaxed) {
                Ok(_) => return Some(self.draw_request(arrival)),
                Err(current_bits) => time_bits = current_bits,
            }
        }
    }

    fn draw_request(&mut self, arrival: Arrival) -> Request {
        let Self { accounts, partition, rng, .. } = self;
        let session_index = rng.random_range(0..partition.session_count);
        let (kind, items) = match arrival {
            Arrival::Query(class) => {
                let target = partition.targets[session_index as usize % partition.targets.len()];
                (RequestKind::Query { class, target }, accounts.draw_query(class, rng))
            }
            Arrival::Rewrite => {
                let account = accounts.draw_account(QueryClass::Uniform, rng);
                (RequestKind::Rewrite, smallvec![accounts.locate_queried_pages(account)])
            }
            Arrival::Payment => {
                let payer =
                    accounts.locate_account(accounts.draw_account(QueryClass::Uniform, rng));
                let payee =
                    accounts.locate_account(accounts.draw_account(QueryClass::Regular, rng));
                let pages = [payer, payee, payee + rng.random_range(1..=4)];
                (RequestKind::Payment, pages.into_iter().map(Item::from_page).collect())
            }
        };
        Request { scheduled_us: self.time_us as u64, session_index, kind, items }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn full_size_database_has_the_documented_layout() {
        let accounts = Accounts::new(390_000_000, 1);
        assert_eq!((accounts.first_page, accounts.count), (1_000_000, 16_000_000));
        assert_eq!(accounts.locate_account(accounts.count), locate_ledger(390_000_000));
    }

    #[test]
    fn popularity_ranks_are_a_permutation() {
        let accounts = Accounts::new(100_000, 7);
        let mut permuted: Vec<_> =
            (0..accounts.count).map(|rank| accounts.permute_rank(rank)).collect();
        assert!(!permuted.is_sorted());
        permuted.sort_unstable();
        assert!(permuted.into_iter().eq(0..accounts.count));
    }

    #[test]
    fn lists_exactly_the_pages_that_queries_read() {
        let accounts = Accounts::new(30_000, 7);
        let mut rng = SmallRng::seed_from_u64(1);
        let mut read_pages = std::collections::BTreeSet::new();
        for _ in 0..30_000 {
            for item in accounts.draw_query(QueryClass::Uniform, &mut rng) {
                if let Item::Pages { first, count } = item {
                    read_pages.extend(first..first + u64::from(count));
                }
            }
        }
        assert!(accounts.list_queried_pages().eq(read_pages));
    }

    #[test]
    fn a_shared_schedule_has_the_phases_rates_for_any_number_of_generators() {
        let text = "[workload]\ngenerator = 'payments'\nduration = '3s'\nqueries_per_second = 5000\n\
            [[workload.phase]]\nfrom = '1s'\nuntil = '2s'\nqueries_per_second = 20000";
        let scenario = Scenario::parse(text, "test".as_ref(), &[]).unwrap();
        let take_requests = |thread_count: usize| {
            let position = AtomicU64::new(0);
            let requests = parking_lot::Mutex::new(Vec::new());
            let run_generator = || {
                let partition = Partition {
                    stream_number: 0,
                    targets: vec![Target::Compute(1)],
                    query_fraction: 1.0,
                    commit_fraction: 0.0,
                    session_count: 100_000,
                };
                let accounts = Accounts::new(100_000, 1);
                let mut generator = PaymentsGenerator::new(&scenario.workload, accounts, partition);
                while let Some(request) = generator.take_shared_request(&position) {
                    requests.lock().push(request);
                }
            };
            std::thread::scope(|scope| {
                for _ in 0..thread_count {
                    scope.spawn(run_generator);
                }
            });
            let mut requests = requests.into_inner();
            requests.sort_by_key(|request| (request.scheduled_us, request.session_index));
            requests
        };
        let requests = take_requests(1);
        let mut counts = [0u32; 3];
        for request in &requests {
            counts[request.scheduled_us as usize / 1_000_000] += 1;
        }
        assert_eq!(counts.map(|count| (count + 500) / 1000), [5, 20, 5]);
        assert!(take_requests(4) == requests);
    }

    #[test]
    fn rates_follow_the_phases() {
        let text = "[workload]\ngenerator = 'payments'\nwarmup = '0s'\nduration = '3s'\n\
            commits_per_second = 10000\nqueries_per_second = 0\n\
            [[workload.phase]]\nfrom = '1s'\nuntil = '2s'\nqueries_per_second = 20000";
        let scenario = Scenario::parse(text, "test".as_ref(), &[]).unwrap();
        let partition = Partition {
            stream_number: 0,
            targets: vec![Target::Compute(1), Target::Compute(2)],
            query_fraction: 0.5,
            commit_fraction: 0.5,
            session_count: 100,
        };
        let mut counts = [[0u32; 2]; 3];
        for request in
            PaymentsGenerator::new(&scenario.workload, Accounts::new(100_000, 1), partition)
        {
            let is_query = request.kind != RequestKind::Payment;
            counts[request.scheduled_us as usize / 1_000_000][usize::from(is_query)] += 1;
        }
        let thousands = counts.map(|second| second.map(|count| (count + 500) / 1000));
        assert_eq!(thousands, [[5, 0], [5, 20], [5, 0]]);
    }
}
