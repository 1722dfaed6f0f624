//! A few threads for work that allocates large buffers.
//!
//! The allocator keeps freed memory with the thread that allocated it. A runtime's own blocking pool
//! passes work to each of its threads in turn, and after a burst of small reads it has a hundred.

use std::io;
use std::sync::Arc;

use porthold_core::{Error, Result, build_runtime, unpin_thread};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;

/// Runs blocking work in order of arrival, on one thread and others that start when they are needed.
#[derive(Debug)]
pub struct ThreadPool {
    /// Only its blocking pool is used. `None` once it is dropped.
    runtime: Option<Runtime>,
    permits: Arc<Semaphore>,
}

impl ThreadPool {
    /// Creates a pool of up to `thread_count` threads, which is not zero.
    ///
    /// # Errors
    ///
    /// If the runtime cannot be created.
    pub fn new(name: &str, thread_count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder.max_blocking_threads(thread_count).thread_name(name).on_thread_start(unpin_thread);
        let runtime = build_runtime(&mut builder)?;
        Ok(Self { runtime: Some(runtime), permits: Arc::new(Semaphore::new(thread_count)) })
    }

    /// Runs `work` in the context of the caller's runtime. If the future is dropped, `work` is skipped
    /// unless it has a thread already.
    ///
    /// # Errors
    ///
    /// The error of `work`, or [`Error::Unavailable`] if it panics.
    pub async fn run_work<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
        let caller = Handle::current();
        let task = self.runtime.as_ref().expect("only `drop` takes it").spawn_blocking(move || {
            let _guards = (permit, caller.enter());
            work()
        });
        task.await.map_err(|error| Error::Unavailable(error.to_string()))?
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        // Dropping a runtime would wait for its threads, which a task must not.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[tokio::test]
    async fn runs_any_amount_of_work_on_its_own_few_threads() {
        let pool = Arc::new(ThreadPool::new("pool", 2).unwrap());
        let mut tasks = tokio::task::JoinSet::new();
        for _ in 0..100 {
            let pool = pool.clone();
            tasks.spawn(async move { pool.run_work(|| Ok(std::thread::current())).await.unwrap() });
        }
        let threads = tasks.join_all().await;
        assert!(threads.iter().all(|thread| thread.name() == Some("pool")));
        assert!(threads.iter().map(|thread| thread.id()).collect::<HashSet<_>>().len() <= 2);
    }
}
