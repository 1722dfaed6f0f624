//! The supervisor's protocol, one JSON request and reply for each connection, and its client.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::Duration;

use porthold_config::NodeConfig;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::{Cluster, Error, Result};

/// Covers the exit of a process with a large cache, and the removal of a large directory.
pub(crate) const SUPERVISOR_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation {
    List,
    /// Starts nodes of a new database. A directory that holds data is reopened.
    Create,
    Start {
        is_cold: bool,
    },
    Restart {
        is_cold: bool,
    },
    Kill,
    /// Sends `SIGTERM`, and does not wait.
    Terminate,
    Pause,
    Resume,
    WipeDisk {
        is_forced: bool,
    },
    /// Stops nodes gracefully and removes their local state.
    Remove,
    /// Stops every node and the supervisor.
    Exit,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) operation: Operation,
    pub(crate) nodes: Vec<NodeConfig>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Process {
    pub(crate) pid: u32,
    pub(crate) is_paused: bool,
}

/// The live processes by node name, after the request.
pub(crate) type ProcessList = BTreeMap<String, Process>;

/// Returns the socket's path through the open `directory`, since a socket address holds only 107 bytes.
pub(crate) fn get_socket_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/supervisor.sock", directory.as_raw_fd()).into()
}

impl Cluster {
    /// Fails with [`Error::Unavailable`] if the supervisor is not running.
    pub(crate) async fn call_supervisor(
        &self,
        operation: Operation,
        nodes: &[NodeConfig],
    ) -> Result<ProcessList> {
        let path = &self.get_layout()?.0;
        let exchange = async {
            let directory = File::open(path)?;
            let mut stream = UnixStream::connect(get_socket_path(&directory)).await?;
            stream
                .write_all(&serde_json::to_vec(&Request { operation, nodes: nodes.to_vec() })?)
                .await?;
            stream.shutdown().await?;
            let mut reply = Vec::new();
            stream.read_to_end(&mut reply).await?;
            io::Result::Ok(serde_json::from_slice(&reply)?)
        };
        let path = path.display();
        match tokio::time::timeout(SUPERVISOR_TIMEOUT, exchange).await {
            Ok(Ok(reply)) => reply,
            Ok(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => {
                Err(Error::Failed(format!("cannot reach the supervisor of {path}: {error}")))
            }
            Ok(Err(_)) => Err(Error::Unavailable(format!(
                "the cluster in {path} is down; `porthold up` starts it"
            ))),
            Err(_) => Err(Error::Failed(format!(
                "the supervisor of {path} did not answer in {SUPERVISOR_TIMEOUT:?}"
            ))),
        }
    }

    /// Returns the supervised processes, or `None` if they are unknown, as for a remote cluster.
    pub(crate) async fn list_processes(&self) -> Option<ProcessList> {
        match self.call_supervisor(Operation::List, &[]).await {
            Err(Error::Unavailable(_)) => Some(ProcessList::new()),
            result => result.ok(),
        }
    }
}
