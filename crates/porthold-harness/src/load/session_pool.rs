//! Limits the queries that one load thread has in flight on each compute through the client library.

use std::collections::VecDeque;

use tokio::sync::oneshot;

pub(super) struct SessionPool {
    /// For each compute, its number of free sessions and the keys of the queries that wait for one.
    computes: Vec<(usize, VecDeque<usize>)>,
    /// Each takes the key of the next query to run.
    pub idle_tasks: Vec<oneshot::Sender<usize>>,
}

impl SessionPool {
    pub fn new(session_counts: &[usize]) -> Self {
        let computes = session_counts.iter().map(|&count| (count, VecDeque::new())).collect();
        Self { computes, idle_tasks: Vec::new() }
    }

    pub fn push_query(&mut self, compute_index: usize, key: usize) {
        self.computes[compute_index].1.push_back(key);
    }

    /// Gives a free session to the query that has waited longest, and returns its key.
    pub fn assign_session(&mut self, compute_index: usize) -> Option<usize> {
        let (free_count, waiting_keys) = &mut self.computes[compute_index];
        waiting_keys.pop_front_if(|_| *free_count > 0).inspect(|_| *free_count -= 1)
    }

    pub fn release_session(&mut self, compute_index: usize) {
        self.computes[compute_index].0 += 1;
    }
}
