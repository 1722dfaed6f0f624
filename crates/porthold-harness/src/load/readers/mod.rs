//! `interface = "shared-memory"`: the queries run in processes that attach to a compute's cache.
//!
//! The load threads send the commits through the client library, as the primary's own sessions would
//! on another machine. They share the sessions' tokens with the reader processes, which send their
//! records to the same history and checker as the other interfaces. See
//! `journal/design/shared-memory-bench.md`.

mod frames;
mod leaks;
mod plan;
mod process;
mod sessions;
mod shared_state;
mod supervisor;

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::sync::oneshot;

pub use leaks::find_leaks;
pub use plan::ReaderContext;
pub use process::run_bench_reader;
pub use shared_state::ThreadSessions;
pub use supervisor::ReaderSummary;

use super::{LoadPlan, LoadState};
use crate::history::{QueryRecord, Recorder};
use crate::scenario::{Chaos, Scenario};
use plan::{ProcessPlan, plan_processes};
use shared_state::SharedState;
use supervisor::Supervisor;

/// The reader processes of one run, before they start.
pub struct ReaderPlan {
    processes: Vec<ProcessPlan>,
    state: Arc<SharedState>,
    chaos: Option<Chaos>,
    reserved_core_count: usize,
}

impl ReaderPlan {
    /// Plans the processes, and makes the threads of `load_plan` share their sessions with them.
    pub fn new(
        scenario: &Scenario,
        context: &ReaderContext<'_>,
        load_plan: &mut LoadPlan,
    ) -> Result<Self> {
        let processes = plan_processes(scenario, context);
        let state = Arc::new(SharedState::create(processes[0].dimensions)?);
        let thread_count = load_plan.threads.len();
        for (thread_index, thread) in load_plan.threads.iter_mut().enumerate() {
            let state = state.clone();
            thread.shared_sessions = Some(ThreadSessions { state, thread_index, thread_count });
        }
        let chaos = scenario.chaos.clone();
        Ok(Self { processes, state, chaos, reserved_core_count: context.cpus.len() })
    }

    /// Starts the processes and waits until each has attached. Aborting `load` kills them.
    pub async fn start_processes(
        self,
        load: Arc<LoadState>,
        recorder: Recorder<QueryRecord>,
    ) -> Result<Readers> {
        let Self { processes, state, chaos, reserved_core_count } = self;
        let process_count = processes.len();
        let supervisor = Supervisor::new(processes, state, load, recorder);
        let (attached_sender, attached) = oneshot::channel();
        let (outcome_sender, outcome) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // The kernel kills the processes if this thread ends.
        std::thread::Builder::new().name("readers".into()).spawn(move || {
            let result = runtime.block_on(supervisor.run_processes(chaos, attached_sender));
            // Without a receiver, the run has failed for another reason.
            let _ = outcome_sender.send(result);
        })?;
        let readers = Readers { outcome, process_count, reserved_core_count };
        if attached.await.is_ok() {
            return Ok(readers);
        }
        readers.finish().await?;
        anyhow::bail!("the reader processes exited before the run")
    }
}

/// The running reader processes.
pub struct Readers {
    outcome: oneshot::Receiver<Result<ReaderSummary>>,
    process_count: usize,
    reserved_core_count: usize,
}

impl Readers {
    /// Waits until every process has exited, and fails if one crashed or hung.
    pub async fn finish(self) -> Result<ReaderSummary> {
        let Self { outcome, process_count, reserved_core_count } = self;
        let summary = outcome.await.context("the readers' thread panicked")??;
        Ok(ReaderSummary { process_count, reserved_core_count, ..summary })
    }
}
