//! The messages of a node's HTTP admin port, and its client.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use porthold_config::{ClusterConfig, NodeConfig};
use porthold_core::DatabaseIdentity;
use porthold_core::metrics::HistogramSnapshot;
use porthold_net::{Credentials, IsolationCause, VersionMismatch};
use porthold_protocol::version::BuildVersions;
use porthold_protocol::{CallError, CallResult, HotListRequest, NodeStatus};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The request header that names the intended node, so that a command never reaches another
/// cluster's node on a reused port. Its value is [`format_node_identity`].
pub const NODE_HEADER: &str = "porthold-node";
/// The largest reply is a hot list, of about 5 bytes for each page of a cache.
const MAX_REPLY_BYTES: usize = 256 << 20;

/// The reply to `GET /status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The process id on the node's machine.
    pub pid: u32,
    /// The versions of the node's binary.
    #[serde(flatten)]
    pub build: BuildVersions,
    /// Whether the `isolate` fault is applied to the node.
    pub is_isolated: bool,
    /// What the node is cut off from, if it is running and has noticed that itself.
    pub isolation: Option<IsolationCause>,
    /// Why the node has failed, if it keeps the reason.
    pub failure: Option<String>,
    /// The node's last refusal of an incompatible peer, if it is recent.
    pub warning: Option<String>,
    /// The counters and gauges of the role and the process, by Prometheus name without the prefix.
    pub metrics: BTreeMap<String, f64>,
    /// The histograms, by such names.
    #[serde(default)]
    pub histograms: BTreeMap<String, HistogramSnapshot>,
    /// The role's status.
    #[serde(flatten)]
    pub node: NodeStatus,
}

/// Returns the value of [`NODE_HEADER`].
pub fn format_node_identity(identity: DatabaseIdentity, name: &str) -> String {
    format!("{name} of {identity}")
}

/// Sends one request to `node`'s admin port: a `POST` of `body`, or a `GET` if there is none.
///
/// # Errors
///
/// [`CallError::Unavailable`] if it does not answer, and [`CallError::Invalid`] if it refuses the request.
pub async fn call_admin<T: DeserializeOwned>(
    identity: DatabaseIdentity,
    node: &NodeConfig,
    credentials: &Credentials,
    path: &str,
    body: Option<&serde_json::Value>,
    timeout: Duration,
) -> CallResult<T> {
    AdminPort::for_node(identity, node, credentials).call_json(path, body, timeout).await
}

/// Returns the cluster description that the node with the admin port `address` was started with.
///
/// # Errors
///
/// [`CallError::Unavailable`] if it does not answer, and [`CallError::Invalid`] if it refuses `credentials`.
pub async fn fetch_cluster_config(
    address: &str,
    credentials: &Credentials,
    timeout: Duration,
) -> CallResult<ClusterConfig> {
    let port = AdminPort { name: "the admin port", address, identity: None, credentials };
    let config: ClusterConfig = port.call_json("/cluster", None, timeout).await?;
    config.validate()?;
    Ok(config)
}

/// Returns the encoded hot list of the compute `node`.
///
/// # Errors
///
/// [`CallError::Unavailable`] if it does not answer or its cache is cold.
pub async fn fetch_hot_list(
    identity: DatabaseIdentity,
    node: &NodeConfig,
    credentials: &Credentials,
    request: HotListRequest,
    timeout: Duration,
) -> CallResult<Bytes> {
    let port = AdminPort::for_node(identity, node, credentials);
    port.send_request("/hot-pages", Some(&serde_json::json!(request)), timeout).await
}

struct AdminPort<'a> {
    name: &'a str,
    address: &'a str,
    /// The value of [`NODE_HEADER`], if the node is known.
    identity: Option<String>,
    credentials: &'a Credentials,
}

impl<'a> AdminPort<'a> {
    fn for_node(
        identity: DatabaseIdentity,
        node: &'a NodeConfig,
        credentials: &'a Credentials,
    ) -> Self {
        let identity = Some(format_node_identity(identity, &node.name));
        Self { name: &node.name, address: &node.admin_address, identity, credentials }
    }

    async fn call_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Option<&serde_json::Value>,
        timeout: Duration,
    ) -> CallResult<T> {
        serde_json::from_slice(&self.send_request(path, body, timeout).await?).map_err(|error| {
            let Self { name, address, .. } = self;
            CallError::Failed(format!("{name} at {address} sent a malformed reply: {error}"))
        })
    }

    async fn send_request(
        &self,
        path: &str,
        body: Option<&serde_json::Value>,
        timeout: Duration,
    ) -> CallResult<Bytes> {
        let prefix = format!("{} at {}", self.name, self.address);
        let (status, reply) = tokio::time::timeout(timeout, self.exchange_http(path, body))
            .await
            .map_err(|_| CallError::Unavailable(format!("{prefix} did not answer in {timeout:?}")))?
            .map_err(|error| match VersionMismatch::find_in(&*error) {
                Some(mismatch) => CallError::Incompatible(format!("{}: {mismatch}", self.name)),
                None => CallError::Unavailable(format!("{prefix} is unreachable: {error}")),
            })?;
        let describe_refusal =
            || format!("{}: {}", self.name, String::from_utf8_lossy(&reply).trim());
        match status {
            StatusCode::OK => Ok(reply),
            StatusCode::SERVICE_UNAVAILABLE => Err(CallError::Unavailable(describe_refusal())),
            status if status.is_client_error() => Err(CallError::Invalid(describe_refusal())),
            _ => Err(CallError::Failed(describe_refusal())),
        }
    }

    async fn exchange_http(
        &self,
        path: &str,
        body: Option<&serde_json::Value>,
    ) -> Result<(StatusCode, Bytes), Box<dyn std::error::Error + Send + Sync>> {
        let mut request = if body.is_some() { Request::post(path) } else { Request::get(path) }
            .header(header::HOST, self.address)
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(identity) = &self.identity {
            request = request.header(NODE_HEADER, identity);
        }
        if let Some(token) = self.credentials.get_token() {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let request =
            request.body(Full::<Bytes>::from(body.map_or(String::new(), ToString::to_string)))?;
        let stream = self.credentials.connect_admin(self.address).await?;
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        // It is queued first, so that it gets the error of the first read.
        let response = sender.send_request(request);
        // The task ends when `sender` and the response are dropped.
        tokio::spawn(connection);
        let response = response.await?;
        let status = response.status();
        Ok((
            status,
            Limited::new(response.into_body(), MAX_REPLY_BYTES).collect().await?.to_bytes(),
        ))
    }
}
