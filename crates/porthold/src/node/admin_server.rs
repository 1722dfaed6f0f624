//! The HTTP admin port: health checks, metrics, status and commands. A compute relays the log on it too.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Bytes, to_bytes};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use porthold_client::admin::{NODE_HEADER, ProcessStatus, format_node_identity};
use porthold_cluster::{Error, VersionRecord, wait_for_cluster_version};
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::metrics::{Registry, Series};
use porthold_net::{
    Access, ConnectionLimits, ConnectionPermit, ConnectionTable, Grant, HttpConnection,
    IsolationCause, Listener, MemoryLimits, PeerKind, PortFull, Transport, VersionMismatch,
};
use porthold_protocol::version::{BuildVersions, get_cluster_version};
use porthold_protocol::{
    AdminCommand, ExplainRequest, HotListRequest, NodeState, NodeStatus, ReadExplanation,
};
use porthold_server::Node;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::metrics::collect_process_metrics;

/// The time for the TLS handshake and a health check, or the header of an authenticated request.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);
/// Each HTTP connection carries one request, so this bounds a slow client.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const VERSION_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Bounds the header of a request, and its body, which holds a few numbers.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A connection's buffers, and the copies of its request.
const CONNECTION_BYTES: usize = 3 * MAX_REQUEST_BYTES;
/// About the hot list of a cache of 16 GiB.
const HOT_LIST_BYTES: usize = 16 << 20;

type Refusal = (StatusCode, String);
type Server = State<Arc<AdminServer>>;

/// The description of a client that sent no protocol versions.
#[derive(Clone)]
struct UnversionedClient(String);

/// Set while a connection runs a command whose duration grows with the data.
#[derive(Clone, Default)]
struct TimeoutExemption(Arc<AtomicBool>);

pub struct AdminServer {
    cluster_file: PathBuf,
    /// The cluster file as the node read it at start.
    initial_cluster: ClusterConfig,
    cluster: watch::Sender<ClusterConfig>,
    name: String,
    identity: String,
    role: Arc<dyn Node>,
    transport: Transport,
    connections: ConnectionTable,
    version_record: Arc<VersionRecord>,
    allows_faults: bool,
    is_stopping: AtomicBool,
}

impl AdminServer {
    pub fn new(
        cluster_file: &Path,
        cluster: &ClusterConfig,
        node: &NodeConfig,
        role: Arc<dyn Node>,
        transport: Transport,
        version_record: Arc<VersionRecord>,
        allows_faults: bool,
    ) -> Self {
        let identity = format_node_identity(cluster.get_identity(), &node.name);
        let limits = ConnectionLimits::new(transport.descriptor_budget().admin_connections)
            .limit_memory(MemoryLimits::ADMIN_PORT);
        Self {
            connections: ConnectionTable::new(limits),
            cluster_file: cluster_file.into(),
            initial_cluster: cluster.clone(),
            cluster: watch::Sender::new(cluster.clone()),
            name: node.name.clone(),
            identity,
            role,
            transport,
            version_record,
            allows_faults,
            is_stopping: false.into(),
        }
    }

    /// Reads the nodes and their addresses from the cluster file again.
    pub fn reload_nodes(&self) -> anyhow::Result<()> {
        super::reload_addresses(&self.cluster_file, &self.initial_cluster, &self.transport, self)
    }

    /// Replaces the nodes that `/cluster` and `CLUSTER.NODES` list.
    pub fn set_nodes(&self, nodes: Vec<NodeConfig>) {
        self.role.set_nodes(&nodes);
        self.cluster.send_modify(|cluster| cluster.nodes = nodes);
    }

    /// Makes the readiness checks fail, so that a load balancer sends nothing more.
    pub fn mark_stopping(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    async fn raise_cluster_version(&self, version: u32) -> Result<(), Error> {
        let record = self.version_record.clone();
        porthold_net::run_blocking(move || Ok(record.raise_version(version))).await?
    }

    /// Finalizes this node once a log node is finalized.
    pub async fn follow_cluster_version(self: Arc<Self>) {
        loop {
            let cluster = self.cluster.borrow().clone();
            // The timeout lets it see addresses that have been reloaded.
            let wait = wait_for_cluster_version(&cluster, self.transport.credentials());
            if let Ok(version) = tokio::time::timeout(VERSION_RETRY_DELAY, wait).await
                && let Err(error) = self.raise_cluster_version(version).await
            {
                tracing::error!(%error, "cannot record the cluster version");
                tokio::time::sleep(VERSION_RETRY_DELAY).await;
            }
        }
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let router = Router::new()
            .route("/explain", post(explain_read))
            .route("/hot-pages", post(export_hot_list))
            .route("/command", post(execute_command))
            .route("/isolation", post(set_isolation))
            .route("/credentials", post(reload_credentials))
            .route("/finalize", post(finalize_version))
            .route("/reload", post(reload_nodes))
            .route_layer(from_fn(require_version))
            .route("/status", get(get_status).layer(from_fn(charge_response)))
            .route("/cluster", get(get_cluster).layer(from_fn(charge_response)))
            .route("/computes", get(list_running_computes))
            .route("/metrics", get(get_metrics).layer(from_fn(charge_response)))
            .route_layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
            .route_layer(from_fn_with_state(self.clone(), establish_connection))
            // These are answered at once, on a pending connection, so a full port still serves them.
            // `get` includes HEAD, and HAProxy's default method is OPTIONS.
            .route("/health", get(check_health).options(check_health))
            .route("/ready", get(check_ready).options(check_ready))
            .route("/primary", get(check_primary).options(check_primary))
            .with_state(self.clone());
        let mut listener = Listener::new(listener, self.connections.clone(), Some(PENDING_TIMEOUT));
        loop {
            let (socket, permit) = listener.accept_connection().await;
            let (server, router, permit) = (self.clone(), router.clone(), Arc::new(permit));
            tokio::spawn(async move {
                permit.run_until_evicted(server.serve_connection(socket, &permit, router)).await;
            });
        }
    }

    async fn serve_connection(
        &self,
        socket: TcpStream,
        permit: &Arc<ConnectionPermit>,
        router: Router,
    ) {
        let Ok(stream) = self.transport.credentials().accept(socket, permit).await else { return };
        let services = self.role.list_peer_services();
        let Some(HttpConnection { stream, has_version }) =
            self.transport.divert_framed(stream, permit, &services).await
        else {
            return;
        };
        let Ok(_buffers) = permit.get_memory_account().charge(CONNECTION_BYTES) else { return };
        let router = TowerToHyperService::new(router);
        let client = (!has_version).then(|| UnversionedClient(stream.describe_client()));
        let exemption = TimeoutExemption::default();
        let service = service_fn(|mut request: Request<_>| {
            request.extensions_mut().insert(exemption.clone());
            request.extensions_mut().insert(client.clone());
            request.extensions_mut().insert(permit.clone());
            router.call(request)
        });
        // With `half_close`, a command sent to a paused node runs although its client left.
        let mut builder = http1::Builder::new();
        let connection = builder
            .keep_alive(false)
            .half_close(true)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let mut connection = pin!(connection);
        loop {
            match tokio::time::timeout(CONNECTION_TIMEOUT, &mut connection).await {
                Err(_) if exemption.0.load(Ordering::Relaxed) => {}
                Ok(Err(error)) => return tracing::debug!(%error, "an admin connection failed"),
                _ => return,
            }
        }
    }

    /// Returns the request's access. Its connection closes when the token in `grant` is revoked.
    fn authorize(&self, headers: &HeaderMap, grant: &Grant) -> Result<Access, Refusal> {
        let authorization = headers.get(header::AUTHORIZATION).map(|value| value.as_bytes());
        match self.transport.credentials().authenticate_header(authorization, grant) {
            None => Err((StatusCode::UNAUTHORIZED, "the bearer token is missing or wrong".into())),
            Some(_)
                if headers.get(NODE_HEADER).is_some_and(|expected| *expected != self.identity) =>
            {
                Err((
                    StatusCode::MISDIRECTED_REQUEST,
                    format!("the port belongs to {}", self.identity),
                ))
            }
            Some(access) => Ok(access),
        }
    }

    fn require_faults(&self) -> Result<(), Refusal> {
        if !self.allows_faults {
            return Err((
                StatusCode::FORBIDDEN,
                "fault injection requires `porthold node --allow-faults`".into(),
            ));
        }
        Ok(())
    }

    fn gather_metrics(&self, node: &NodeStatus) -> Registry {
        let mut registry = self.role.gather_metrics();
        collect_process_metrics(&mut registry);
        self.transport.credentials().collect_metrics(&mut registry);
        VersionMismatch::collect_metrics(&mut registry);
        self.connections.collect_metrics("admin", &mut registry);
        if !node.role.is_compute() {
            self.transport.collect_port_metrics(&mut registry);
        }
        let info = Series::new("node_info")
            .with_label("node", &self.name)
            .with_label("role", node.role)
            .with_label("version", BuildVersions::get_current().version);
        registry.add_gauge(
            "cluster_version",
            "The finalized protocol version.",
            get_cluster_version(),
        );
        registry.add_gauge(info, "The node's name, role and release.", true);
        registry.add_gauge(
            "lsn",
            "The LSN that is visible, durable or applied, by role.",
            node.lsn,
        );
        registry.add_gauge("is_ready", "1 while /ready passes.", self.is_ready());
        registry.add_gauge(
            "is_isolated",
            "1 while the node is cut off from the log or a shard, or its replay is behind.",
            self.find_isolation(node).is_some(),
        );
        registry.add_gauge(
            "is_failed",
            "1 if the node needs an operator.",
            node.state == NodeState::Failed,
        );
        registry.set_gauge(
            "is_primary",
            "1 on the compute that commits.",
            node.role == Role::Primary,
        );
        registry
    }

    fn find_isolation(&self, node: &NodeStatus) -> Option<IsolationCause> {
        self.role.find_isolation().filter(|_| node.state == NodeState::Running)
    }

    fn collect_status(&self) -> ProcessStatus {
        let node = self.role.get_status();
        let registry = self.gather_metrics(&node);
        ProcessStatus {
            metrics: registry.to_values(),
            histograms: registry.to_histograms(),
            pid: std::process::id(),
            build: BuildVersions::get_current(),
            warning: VersionMismatch::describe_last_refusal(),
            is_isolated: self.transport.is_isolated(),
            isolation: self.find_isolation(&node),
            failure: self.role.describe_failure(),
            node,
        }
    }

    fn is_ready(&self) -> bool {
        self.get_serving_role().is_some() && self.role.find_isolation().is_none()
    }

    /// Returns the current role if the node has started and is not stopping.
    fn get_serving_role(&self) -> Option<Role> {
        let status = self.role.get_status();
        (status.state == NodeState::Running && !self.is_stopping.load(Ordering::Relaxed))
            .then_some(status.role)
    }
}

/// Keeps the internal routes from clients that may mean something else by them.
async fn require_version(
    Extension(client): Extension<Option<UnversionedClient>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let Some(UnversionedClient(peer)) = client else { return Ok(next.run(request).await) };
    Err((StatusCode::BAD_REQUEST, VersionMismatch::record_refusal(&peer, None).to_string()))
}

/// Requires a token before any body is read, and a connection that the port has room for.
async fn establish_connection(
    State(server): Server,
    Extension(permit): Extension<Arc<ConnectionPermit>>,
    mut request: Request,
    next: Next,
) -> Response {
    let admission = server.authorize(request.headers(), permit.get_grant()).and_then(|access| {
        request.extensions_mut().insert(access);
        let refuse = |full: PortFull| (StatusCode::SERVICE_UNAVAILABLE, full.to_string());
        permit.establish(PeerKind::for_client(access)).map_err(refuse)
    });
    let mut response = match admission {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    };
    if response.status() == StatusCode::UNAUTHORIZED {
        // RFC 9110, 15.5.2 requires a challenge.
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

fn require_write_access(access: Access) -> Result<(), Refusal> {
    if access < Access::ReadWrite {
        return Err((StatusCode::FORBIDDEN, "the command requires the read-write token".into()));
    }
    Ok(())
}

/// Charges a reply that is built without waiting, until the socket has taken it.
async fn charge_response(
    Extension(permit): Extension<Arc<ConnectionPermit>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let (parts, body) = next.run(request).await.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    // Its buffer has grown by doubling.
    let charge = permit.get_memory_account().charge(2 * bytes.len()).map_err(convert_error)?;
    Ok(Response::from_parts(parts, charge.attach_to(bytes).into()))
}

fn answer_check(is_passing: bool) -> (StatusCode, &'static str) {
    if is_passing { (StatusCode::OK, "yes\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "no\n") }
}

async fn check_health(State(server): Server) -> impl IntoResponse {
    answer_check(server.role.get_status().state != NodeState::Failed)
}

async fn check_ready(State(server): Server) -> impl IntoResponse {
    answer_check(server.is_ready())
}

async fn check_primary(State(server): Server) -> impl IntoResponse {
    answer_check(server.get_serving_role() == Some(Role::Primary))
}

async fn get_status(State(server): Server) -> Json<ProcessStatus> {
    Json(server.collect_status())
}

async fn get_cluster(State(server): Server) -> Json<ClusterConfig> {
    Json(server.cluster.borrow().clone())
}

async fn list_running_computes(State(server): Server) -> Json<Vec<NodeConfig>> {
    Json(server.role.list_running_computes())
}

async fn get_metrics(State(server): Server) -> impl IntoResponse {
    let text = server.gather_metrics(&server.role.get_status()).encode_text();
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text)
}

async fn explain_read(
    State(server): Server,
    Json(request): Json<ExplainRequest>,
) -> Result<Json<ReadExplanation>, Refusal> {
    let (page, page_count) = (request.page, server.cluster.borrow().page_count);
    if page.0 >= page_count {
        return Err((
            StatusCode::BAD_REQUEST,
            format!("page={page} is not below page_count={page_count}"),
        ));
    }
    server.role.explain_read(request).await.map(Json).map_err(convert_error)
}

async fn export_hot_list(
    State(server): Server,
    Extension(permit): Extension<Arc<ConnectionPermit>>,
    Json(request): Json<HotListRequest>,
) -> Result<Bytes, Refusal> {
    let export = async move { server.role.export_hot_list(request).await };
    let reply = permit.get_memory_account().build_reply(HOT_LIST_BYTES, export, Vec::capacity);
    let (list, charge) = reply.await.map_err(convert_error)?;
    Ok(charge.attach_to(list.into()))
}

async fn execute_command(
    State(server): Server,
    Extension(exemption): Extension<TimeoutExemption>,
    Extension(access): Extension<Access>,
    Json(command): Json<AdminCommand>,
) -> Result<Json<()>, Refusal> {
    require_write_access(access)?;
    if matches!(command, AdminCommand::StopIngest | AdminCommand::HoldLag { bytes: 1.. }) {
        server.require_faults()?;
    }
    tracing::info!(?command, "executing an admin command");
    exemption.0.store(command == AdminCommand::VerifyFiles, Ordering::Relaxed);
    let result = server.role.execute_command(command).await;
    exemption.0.store(false, Ordering::Relaxed);
    result.map(Json).map_err(convert_error)
}

async fn reload_nodes(
    State(server): Server,
    Extension(access): Extension<Access>,
) -> Result<Json<()>, Refusal> {
    require_write_access(access)?;
    server.reload_nodes().map(Json).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

/// Returns the digest of the files. It could confirm a guess of the read-write token, so it requires that.
async fn reload_credentials(
    State(server): Server,
    Extension(access): Extension<Access>,
) -> Result<Json<String>, Refusal> {
    require_write_access(access)?;
    let credentials = server.transport.credentials().clone();
    let reload = move || credentials.reload_files().map(|()| credentials.compute_digest());
    porthold_net::run_blocking(reload).await.map(Json).map_err(convert_error)
}

async fn finalize_version(
    State(server): Server,
    Extension(access): Extension<Access>,
    Json(version): Json<u32>,
) -> Result<Json<()>, Refusal> {
    require_write_access(access)?;
    server.raise_cluster_version(version).await.map(Json).map_err(convert_error)
}

async fn set_isolation(
    State(server): Server,
    Extension(access): Extension<Access>,
    Json(is_isolated): Json<bool>,
) -> Result<Json<()>, Refusal> {
    require_write_access(access)?;
    if is_isolated {
        server.require_faults()?;
    }
    tracing::info!(is_isolated, "changing isolation");
    server.transport.set_isolated(is_isolated);
    Ok(Json(()))
}

fn convert_error(error: impl Into<Error>) -> Refusal {
    match error.into() {
        Error::Invalid(text) => (StatusCode::BAD_REQUEST, text),
        Error::Unavailable(text) => (StatusCode::SERVICE_UNAVAILABLE, text),
        Error::Failed(text) | Error::Incompatible(text) => {
            (StatusCode::INTERNAL_SERVER_ERROR, text)
        }
    }
}
