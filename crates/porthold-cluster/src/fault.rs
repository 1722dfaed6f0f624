//! Fault actions.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_protocol::AdminCommand;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::failure_budget::{check_failure_budget, list_peers};
use crate::supervisor_client::Operation;
use crate::{Cluster, Error, Filler, FillerProgress, ProcessState, Result};

const PEER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a fault does to its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultAction {
    /// Sends `SIGKILL`.
    Kill,
    /// Sends `SIGTERM`, and waits for the exit.
    Stop,
    /// Spawns a stopped node.
    Start,
    /// Kills, then starts.
    Restart,
    /// Stops computes, starts them cold, and waits until they serve.
    Replace,
    /// Sends `SIGSTOP`.
    Pause,
    /// Sends `SIGCONT`.
    Resume,
    /// Empties a compute's cache.
    WipeCache,
    /// Deletes the directory of a stopped log or page node.
    WipeDisk,
    /// Cuts a node's traffic to and from other nodes, until `Heal` or its exit.
    Isolate,
    /// Ends isolation.
    Heal,
    /// Stops ingest, holds the page service a number of bytes behind, or releases either.
    Lag,
}

impl FromStr for FaultAction {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One action on a set of nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// The action.
    pub action: FaultAction,
    /// Node name patterns. If empty, `start`, `resume` and `heal` apply to every node, `lag` to
    /// every page node, and `lag` with zero bytes to every node.
    pub nodes: Vec<String>,
    /// Whether `start` and `restart` discard a compute's local state.
    pub is_cold: bool,
    /// Whether `wipe-disk` may exceed the failure budget.
    pub is_forced: bool,
    /// The distance for `lag`. Zero releases the nodes, and `None` only stops their ingest.
    pub bytes: Option<ByteSize>,
}

impl Fault {
    /// Checks the fault against the cluster file.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if an option or a node does not suit the action, or if an unforced wipe
    /// exceeds the failure budget.
    pub fn validate(&self, config: &ClusterConfig) -> Result<()> {
        self.select_permitted_nodes(config).map(drop)
    }

    /// Returns whether the fault writes filler commits, which change data.
    pub fn writes_filler(&self) -> bool {
        self.action == FaultAction::Lag && self.bytes.is_some_and(|bytes| bytes.0 > 0)
    }

    fn is_limited_by_failure_budget(&self) -> bool {
        self.action == FaultAction::WipeDisk && !self.is_forced
    }

    fn select_permitted_nodes(&self, config: &ClusterConfig) -> Result<Vec<NodeConfig>> {
        let nodes = self.select_nodes(config)?;
        if self.is_limited_by_failure_budget() {
            check_failure_budget(config, &nodes, |_| false)?;
        }
        Ok(nodes)
    }

    pub(crate) fn select_nodes(&self, config: &ClusterConfig) -> Result<Vec<NodeConfig>> {
        use FaultAction::{Heal, Lag, Replace, Restart, Resume, Start, WipeCache, WipeDisk};
        let action = self.action;
        if self.is_cold && !matches!(action, Start | Restart) {
            return Err(Error::Invalid(format!(
                "cold applies to start and restart, not to {action}"
            )));
        } else if self.bytes.is_some() && action != Lag {
            return Err(Error::Invalid(format!("bytes applies to lag, not to {action}")));
        } else if self.is_forced && action != WipeDisk {
            return Err(Error::Invalid(format!("force applies to wipe-disk, not to {action}")));
        }
        let patterns = match action {
            _ if !self.nodes.is_empty() => self.nodes.iter().map(String::as_str).collect(),
            Lag if self.bytes != Some(ByteSize(0)) => vec!["page-*"],
            Start | Resume | Heal | Lag => vec!["*"],
            _ => return Err(Error::Invalid(format!("{action} requires a node name or pattern"))),
        };
        let (roles, description): (&[_], _) = match action {
            WipeCache => (&[Role::Primary, Role::Replica], "wipe-cache applies to computes"),
            Replace => (&[Role::Primary, Role::Replica], "replace applies to computes"),
            WipeDisk => (&[Role::Log, Role::Page], "wipe-disk applies to log and page nodes"),
            Lag if self.writes_filler() => (&[Role::Page], "lag with bytes applies to page nodes"),
            _ => return Ok(config.match_nodes(&patterns)?),
        };
        // A wildcard selects the nodes that suit the action, but each pattern must select one.
        for pattern in &patterns {
            if !config.match_nodes(&[pattern])?.iter().any(|node| roles.contains(&node.role)) {
                return Err(Error::Invalid(format!("{description}, not to {pattern}")));
            }
        }
        let mut nodes = config.match_nodes(&patterns)?;
        nodes.retain(|node| roles.contains(&node.role));
        Ok(nodes)
    }
}

impl Cluster {
    /// Applies `fault`. Stopped nodes are skipped, and paused ones act on it when they resume.
    ///
    /// Only `lag` with bytes uses `filler`. It calls `on_progress` for every acknowledged batch, and
    /// returns once the running replicas have replayed them all.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the fault is invalid, would write filler to a database that is not
    /// disposable, would have no effect because its nodes are stopped, or needs the supervisor of a
    /// node that has none. Otherwise the first node's error.
    pub async fn apply_fault(
        &self,
        fault: &Fault,
        filler: &mut Filler,
        on_progress: impl FnMut(FillerProgress<'_>),
    ) -> Result<()> {
        use FaultAction::*;
        let Fault { action, is_cold, is_forced, bytes, .. } = *fault;
        let nodes = fault.select_permitted_nodes(&self.config)?;
        self.require_running().await?;
        if matches!(action, Pause | WipeCache | Isolate | Lag) && bytes != Some(ByteSize(0)) {
            self.require_process(action, &nodes).await?;
        }
        if fault.is_limited_by_failure_budget() {
            self.verify_peers(&nodes).await?;
        }
        let operation = match action {
            Kill => Operation::Kill,
            Start => Operation::Start { is_cold },
            Restart => Operation::Restart { is_cold },
            Pause => Operation::Pause,
            Resume => Operation::Resume,
            WipeDisk => Operation::WipeDisk { is_forced },
            Stop => {
                self.refuse_unsupervised_nodes(&nodes).await?;
                return self.terminate_nodes(&nodes).await;
            }
            Replace => {
                self.refuse_unsupervised_nodes(&nodes).await?;
                return self.replace_computes(&nodes).await;
            }
            Isolate | Heal => {
                return self.broadcast(&nodes, "/isolation", json!(action == Isolate)).await;
            }
            WipeCache => return self.broadcast_command(&nodes, AdminCommand::WipeCache).await,
            Lag => {
                return match bytes {
                    None => self.broadcast_command(&nodes, AdminCommand::StopIngest).await,
                    Some(ByteSize(0)) => {
                        self.broadcast_command(&nodes, AdminCommand::HoldLag { bytes: 0 }).await
                    }
                    Some(ByteSize(bytes)) => {
                        self.build_lag(&nodes, bytes, filler, on_progress).await
                    }
                };
            }
        };
        // A node that answers needs no `resume`.
        if action != Resume {
            self.refuse_unsupervised_nodes(&nodes).await?;
        }
        self.call_supervisor(operation, &nodes).await.map(drop)
    }

    /// Fails unless the peers of `wiped` are running, and find all of their files intact.
    async fn verify_peers(&self, wiped: &[NodeConfig]) -> Result<()> {
        let peers =
            Vec::from_iter(wiped.iter().flat_map(|node| list_peers(&self.config, node)).cloned());
        // Only a node that serves has shown that its files are of the log's history.
        let check_running = || async {
            let reports = join_all(peers.iter().map(|peer| self.get_node_status(peer))).await;
            check_failure_budget(&self.config, wiped, |peer| {
                reports
                    .iter()
                    .any(|report| report.name == peer.name && report.state != ProcessState::Running)
            })
        };
        check_running().await?;
        let command = json!(AdminCommand::VerifyFiles);
        let mut verification =
            std::pin::pin!(try_join_all((peers.iter()).map(|peer| self.call_admin::<()>(
                peer,
                "/command",
                Some(&command),
                Duration::MAX
            ))));
        // The duration grows with the data, so only a peer that stops running ends the wait.
        let outcome = loop {
            match tokio::time::timeout(PEER_CHECK_INTERVAL, &mut verification).await {
                Ok(outcome) => break outcome,
                Err(_) => check_running().await?,
            }
        };
        outcome.map_err(|error| {
            Error::Invalid(format!(
                "the wipe exceeds the failure budget and can destroy the database, since a peer's \
                 files failed verification: {error}; --force wipes regardless"
            ))
        })?;
        check_running().await
    }

    pub(crate) async fn broadcast_command(
        &self,
        nodes: &[NodeConfig],
        command: AdminCommand,
    ) -> Result<()> {
        self.broadcast(nodes, "/command", json!(command)).await
    }

    /// One node's error does not keep the command from the others.
    async fn broadcast(&self, nodes: &[NodeConfig], path: &str, body: Value) -> Result<()> {
        join_all(nodes.iter().map(|node| self.send_command(node, path, &body)))
            .await
            .into_iter()
            .collect()
    }
}
