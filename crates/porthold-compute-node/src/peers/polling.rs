//! Keeps a worker awake while it exchanges frames with its peers in quick succession.

use std::sync::Arc;
use std::time::Duration;

use porthold_net::{IdlePoller, Workers};
use tokio::task::JoinSet;

/// A worker polls while the mean interval between the frames of all its peers is below this.
const MAX_MEAN_INTERVAL: Duration = Duration::from_micros(250);

/// One poller for each worker. Dropping it ends their tasks.
pub(super) struct WorkerPollers {
    pollers: Vec<Arc<IdlePoller>>,
    _tasks: JoinSet<()>,
}

impl WorkerPollers {
    pub(super) fn start(workers: &Workers) -> Arc<Self> {
        let mut pollers = Vec::new();
        let mut tasks = JoinSet::new();
        for runtime in workers.list_runtimes() {
            let poller = Arc::new(IdlePoller::new(MAX_MEAN_INTERVAL));
            pollers.push(poller.clone());
            tasks.spawn_on(async move { match poller.run().await {} }, &runtime);
        }
        Arc::new(Self { pollers, _tasks: tasks })
    }

    /// Returns the poller of the calling worker.
    pub(super) fn get_current(&self) -> &IdlePoller {
        &self.pollers[Workers::get_current_index() % self.pollers.len()]
    }
}
