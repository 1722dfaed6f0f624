//! The state of each node, from its admin port and the supervisor.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use porthold_client::admin::ProcessStatus;
use porthold_config::{NodeConfig, Role};
use porthold_core::Lsn;
use porthold_core::metrics::HistogramSnapshot;
use porthold_protocol::NodeState;
use porthold_protocol::version::BuildVersions;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::retry::{POLL_INTERVAL, retry_until};
use crate::supervisor_client::{Operation, ProcessList};
use crate::{Cluster, Error, Result};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// What an operator sees of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessState {
    /// Serving.
    Running,
    /// Starting, catching up or rebuilding.
    Loading,
    /// Refusing service after an error that needs an operator.
    Failed,
    /// Cut off from the log or from a page shard, or subject to the `isolate` fault.
    Isolated,
    /// Suspended by `SIGSTOP`.
    Paused,
    /// Without a process.
    Stopped,
    /// Not answering on its admin port.
    Unreachable,
    /// Of a build that has no protocol version in common with this one.
    Incompatible,
}

impl fmt::Display for ProcessState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// One node's status.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NodeReport {
    /// The node's name.
    pub name: String,
    /// The current role. A compute that did not answer is a replica.
    pub role: Role,
    /// The client port of a compute, or the gRPC port of a service.
    pub address: String,
    /// The HTTP port.
    pub admin_address: String,
    /// The process id, if there is a process.
    pub pid: Option<u32>,
    /// Whether it serves.
    pub state: ProcessState,
    /// A compute's visible LSN, a log node's durable LSN or a page node's applied LSN.
    pub lsn: Option<Lsn>,
    /// Why the node did not answer or has failed, or what it has found itself cut off from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The node's last refusal of an incompatible peer, if it is recent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// The versions of the node's binary, if it answered.
    #[serde(flatten)]
    pub build: Option<BuildVersions>,
    /// The metrics of the role and the process, by Prometheus name without the prefix.
    #[serde(skip)]
    pub metrics: BTreeMap<String, f64>,
    /// The histograms, by such names.
    #[serde(skip)]
    pub histograms: BTreeMap<String, HistogramSnapshot>,
}

impl Cluster {
    /// Returns the status of every node, in file order, within about 2 s.
    pub async fn get_status(&self) -> Vec<NodeReport> {
        self.query_nodes(&self.config.nodes).await
    }

    /// Returns the status of `node`.
    pub async fn get_node_status(&self, node: &NodeConfig) -> NodeReport {
        self.query_node(node, self.list_processes().await.as_ref()).await
    }

    pub(crate) async fn query_nodes(&self, nodes: &[NodeConfig]) -> Vec<NodeReport> {
        let processes = self.list_processes().await;
        let mut reports =
            join_all(nodes.iter().map(|node| self.query_node(node, processes.as_ref()))).await;
        // A fenced primary that has not noticed yet is behind its successor.
        let mut primaries =
            Vec::from_iter(reports.iter_mut().filter(|report| report.role == Role::Primary));
        primaries.sort_by_key(|report| report.lsn);
        primaries.into_iter().rev().skip(1).for_each(|report| report.role = Role::Replica);
        reports
    }

    async fn query_node(&self, node: &NodeConfig, processes: Option<&ProcessList>) -> NodeReport {
        let process = processes.and_then(|processes| processes.get(&node.name));
        let mut report = NodeReport {
            name: node.name.clone(),
            role: if node.role.is_compute() { Role::Replica } else { node.role },
            address: node.address.clone(),
            admin_address: node.admin_address.clone(),
            pid: process.map(|process| process.pid),
            state: ProcessState::Stopped,
            lsn: None,
            error: None,
            warning: None,
            build: None,
            metrics: BTreeMap::new(),
            histograms: BTreeMap::new(),
        };
        if process.is_some_and(|process| process.is_paused) {
            return NodeReport { state: ProcessState::Paused, ..report };
        }
        // A node that the supervisor lacks is asked too, since `porthold node` may have started it.
        let is_absent = processes.is_some() && process.is_none();
        let deadline = Instant::now() + STATUS_TIMEOUT;
        match self.call_admin::<ProcessStatus>(node, "/status", None, STATUS_TIMEOUT).await {
            Ok(ProcessStatus {
                metrics,
                histograms,
                pid,
                is_isolated,
                isolation,
                failure,
                warning,
                build,
                node: status,
            }) => {
                report.state = match status.state {
                    NodeState::Failed => ProcessState::Failed,
                    _ if is_isolated => ProcessState::Isolated,
                    NodeState::Loading => ProcessState::Loading,
                    // The node removes its marker shortly after it starts to serve.
                    _ if self.layout.as_ref().is_some_and(|layout| layout.is_rebuilding(node)) => {
                        ProcessState::Loading
                    }
                    NodeState::Running if isolation.is_some() => ProcessState::Isolated,
                    NodeState::Running => ProcessState::Running,
                };
                report.error =
                    failure.or(isolation.map(|cause| format!("{} is {cause}", report.name)));
                NodeReport {
                    pid: Some(pid),
                    build: Some(build),
                    warning: warning.map(|text| format!("{} {text}", node.name)),
                    role: status.role,
                    lsn: Some(status.lsn),
                    metrics,
                    histograms,
                    ..report
                }
            }
            // The port of a stopped node refuses at once. A silent one belongs to a process.
            Err(_) if is_absent && Instant::now() < deadline => report,
            Err(error) => NodeReport {
                state: match error {
                    Error::Incompatible(_) => ProcessState::Incompatible,
                    _ => ProcessState::Unreachable,
                },
                error: Some(error.to_string()),
                ..report
            },
        }
    }

    /// Returns whether any of `nodes` may have a process, whoever started it.
    pub(crate) async fn has_process(&self, nodes: &[NodeConfig]) -> bool {
        let Some(processes) = self.list_processes().await else { return true };
        if nodes.iter().any(|node| processes.contains_key(&node.name)) {
            return true;
        }
        let reports = self.query_nodes(nodes).await;
        reports.iter().any(|report| report.state != ProcessState::Stopped)
    }

    /// Fails at once if this is a local cluster with neither a supervisor nor a running node.
    pub(crate) async fn require_running(&self) -> Result<()> {
        if self.layout.is_some()
            && let Err(error) = self.call_supervisor(Operation::List, &[]).await
            && !self.has_process(&self.config.nodes).await
        {
            return Err(error);
        }
        Ok(())
    }

    /// Fails if every one of `nodes` is stopped, so that `action` would have no effect.
    pub(crate) async fn require_process(
        &self,
        action: impl fmt::Display,
        nodes: &[NodeConfig],
    ) -> Result<()> {
        if self.has_process(nodes).await {
            return Ok(());
        }
        let names: Vec<_> = nodes.iter().map(|node| node.name.as_str()).collect();
        Err(Error::Invalid(format!("cannot apply {action} to stopped {}", names.join(", "))))
    }

    /// Fails if any of `nodes` answers although no supervisor has its process.
    pub(crate) async fn refuse_unsupervised_nodes(&self, nodes: &[NodeConfig]) -> Result<()> {
        let Some(processes) = self.list_processes().await else { return Ok(()) };
        let absent = nodes.iter().filter(|node| !processes.contains_key(&node.name));
        let reports = join_all(absent.map(|node| self.query_node(node, Some(&processes)))).await;
        // Another command may have started a node in the meantime.
        let processes = self.list_processes().await.unwrap_or_default();
        let is_unsupervised =
            |report: &NodeReport| report.pid.is_some() && !processes.contains_key(&report.name);
        match reports.into_iter().find(is_unsupervised) {
            Some(NodeReport { name, .. }) => Err(Error::Invalid(format!(
                "{name} was not started by `porthold up`; stop its process with SIGTERM"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the running compute that is the writer.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if there is none.
    pub async fn find_primary(&self) -> Result<NodeConfig> {
        let computes = self.list_computes();
        let reports = self.query_nodes(&computes).await;
        let incompatible = reports.iter().find(|report| report.state == ProcessState::Incompatible);
        let cause = incompatible.and_then(|report| Some(format!("; {}", report.error.as_ref()?)));
        (computes.into_iter().zip(reports))
            .find(|(_, report)| {
                // A writer that reaches the log but not some shard still accepts commits and pins.
                let lacks_shard = report.state == ProcessState::Isolated && report.error.is_some();
                report.role == Role::Primary
                    && (report.state == ProcessState::Running || lacks_shard)
            })
            .map(|(node, _)| node)
            .ok_or_else(|| {
                Error::Unavailable(format!(
                    "no running compute is the primary{}",
                    cause.unwrap_or_default()
                ))
            })
    }

    pub(crate) fn list_computes(&self) -> Vec<NodeConfig> {
        self.config.nodes.iter().filter(|node| node.role.is_compute()).cloned().collect()
    }

    /// Waits until every node is running and, if the cluster has a `primary`, one is the writer.
    ///
    /// # Errors
    ///
    /// [`Error::Failed`] if a node has stopped or failed, and [`Error::Unavailable`] on timeout.
    pub async fn wait_until_serving(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        self.wait_until_running(&self.config.nodes, deadline).await?;
        if self.config.list_nodes(Role::Primary).next().is_some() {
            self.wait_for_primary(deadline).await?;
        }
        Ok(())
    }

    pub(crate) async fn wait_for_primary(&self, deadline: Instant) -> Result<NodeConfig> {
        retry_until(deadline, || self.find_primary()).await
    }

    pub(crate) async fn wait_until_running(
        &self,
        nodes: &[NodeConfig],
        deadline: Instant,
    ) -> Result<()> {
        let mut pending = nodes.to_vec();
        loop {
            let mut reports = self.query_nodes(&pending).await;
            reports.retain(|report| report.state != ProcessState::Running);
            pending.retain(|node| reports.iter().any(|report| report.name == node.name));
            for NodeReport { name, state, error, .. } in &reports {
                match (state, &self.layout) {
                    (ProcessState::Stopped, Some(layout)) => {
                        return Err(Error::Failed(layout.describe_exit(name)));
                    }
                    (ProcessState::Failed | ProcessState::Incompatible, _) => {
                        let default = format!("{name} has failed; see its log");
                        return Err(Error::Failed(error.clone().unwrap_or(default)));
                    }
                    _ => {}
                }
            }
            if reports.is_empty() {
                return Ok(());
            } else if Instant::now() >= deadline {
                let states: Vec<_> = reports
                    .iter()
                    .map(|report| format!("{} is {}", report.name, report.state))
                    .collect();
                return Err(Error::Unavailable(format!("timed out: {}", states.join(", "))));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
