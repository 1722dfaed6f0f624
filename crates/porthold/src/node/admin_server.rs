//! The HTTP admin port: health checks, metrics, status and commands.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use porthold_cluster::Error;
use porthold_cluster::admin::{NODE_HEADER, ProcessStatus, format_node_identity};
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_rpc::{
    Access, AdminCommand, ExplainRequest, HotListRequest, Node, NodeState, ReadExplanation,
    Transport, accept_connection,
};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::metrics::{collect_process_metrics, format_prometheus};

const MAX_CONNECTIONS: usize = 1024;
/// Each connection carries one request, so this bounds a slow or silent client.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

type Refusal = (StatusCode, String);
type Server = State<Arc<AdminServer>>;

pub struct AdminServer {
    cluster: ClusterConfig,
    name: String,
    identity: String,
    role: Arc<dyn Node>,
    transport: Transport,
    allows_faults: bool,
    is_stopping: AtomicBool,
}

impl AdminServer {
    pub fn new(
        cluster: &ClusterConfig,
        node: &NodeConfig,
        role: Arc<dyn Node>,
        transport: Transport,
        allows_faults: bool,
    ) -> Self {
        let identity = format_node_identity(cluster.database, &node.name);
        Self {
            cluster: cluster.clone(),
            name: node.name.clone(),
            identity,
            role,
            transport,
            allows_faults,
            is_stopping: false.into(),
        }
    }

    /// Makes the readiness checks fail, so that a load balancer sends nothing more.
    pub fn mark_stopping(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let router = Router::new()
            .route("/health", get(check_health))
            .route("/ready", get(check_ready))
            .route("/primary", get(check_primary))
            .route("/status", get(get_status))
            .route("/cluster", get(get_cluster))
            .route("/metrics", get(get_metrics))
            .route("/explain", post(explain_read))
            .route("/hot-pages", post(export_hot_list))
            .route("/command", post(execute_command))
            .route("/isolation", post(set_isolation))
            .with_state(self.clone());
        let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let socket = accept_connection(&listener).await;
            let (transport, service) =
                (self.transport.clone(), TowerToHyperService::new(router.clone()));
            tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, async move {
                let _permit = permit;
                let Ok(stream) = transport.credentials().accept(socket).await else { return };
                // With `half_close`, a command sent to a paused node runs although its client left.
                let mut builder = http1::Builder::new();
                let connection = builder
                    .keep_alive(false)
                    .half_close(true)
                    .serve_connection(TokioIo::new(stream), service);
                if let Err(error) = connection.await {
                    tracing::debug!(%error, "an admin connection failed");
                }
            }));
        }
    }

    fn authorize(&self, headers: &HeaderMap, required: Access) -> Result<(), Refusal> {
        let authorization = headers.get(header::AUTHORIZATION).map(|value| value.as_bytes());
        match self.transport.credentials().authenticate_header(authorization) {
            None => Err((StatusCode::UNAUTHORIZED, "the bearer token is missing or wrong".into())),
            Some(access) if access < required => {
                Err((StatusCode::FORBIDDEN, "the command requires the read-write token".into()))
            }
            Some(_)
                if headers.get(NODE_HEADER).is_some_and(|expected| *expected != self.identity) =>
            {
                Err((
                    StatusCode::MISDIRECTED_REQUEST,
                    format!("the port belongs to {}", self.identity),
                ))
            }
            Some(_) => Ok(()),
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

    fn collect_status(&self) -> ProcessStatus {
        let mut node = self.role.get_status();
        // JSON has no NaN or infinity.
        node.metrics.retain(|_, value| value.is_finite());
        collect_process_metrics(&mut node.metrics);
        ProcessStatus {
            pid: std::process::id(),
            version: env!("CARGO_PKG_VERSION").into(),
            is_isolated: self.transport.is_isolated(),
            node,
        }
    }

    /// Returns the current role if the node should get requests.
    fn get_serving_role(&self) -> Option<Role> {
        let status = self.role.get_status();
        (status.state == NodeState::Running && !self.is_stopping.load(Ordering::Relaxed))
            .then_some(status.role)
    }
}

fn answer_check(is_passing: bool) -> (StatusCode, &'static str) {
    if is_passing { (StatusCode::OK, "yes\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "no\n") }
}

async fn check_health(State(server): Server) -> impl IntoResponse {
    answer_check(server.role.get_status().state != NodeState::Failed)
}

async fn check_ready(State(server): Server) -> impl IntoResponse {
    answer_check(server.get_serving_role().is_some())
}

async fn check_primary(State(server): Server) -> impl IntoResponse {
    answer_check(server.get_serving_role() == Some(Role::Primary))
}

async fn get_status(
    State(server): Server,
    headers: HeaderMap,
) -> Result<Json<ProcessStatus>, Refusal> {
    server.authorize(&headers, Access::ReadOnly)?;
    Ok(Json(server.collect_status()))
}

async fn get_cluster(
    State(server): Server,
    headers: HeaderMap,
) -> Result<Json<ClusterConfig>, Refusal> {
    server.authorize(&headers, Access::ReadOnly)?;
    Ok(Json(server.cluster.clone()))
}

async fn get_metrics(
    State(server): Server,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Refusal> {
    server.authorize(&headers, Access::ReadOnly)?;
    let text = format_prometheus(&server.name, server.collect_status());
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text))
}

async fn explain_read(
    State(server): Server,
    headers: HeaderMap,
    Json(request): Json<ExplainRequest>,
) -> Result<Json<ReadExplanation>, Refusal> {
    server.authorize(&headers, Access::ReadOnly)?;
    let (page, page_count) = (request.page, server.cluster.page_count);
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
    headers: HeaderMap,
    Json(request): Json<HotListRequest>,
) -> Result<Vec<u8>, Refusal> {
    server.authorize(&headers, Access::ReadOnly)?;
    server.role.export_hot_list(request).await.map_err(convert_error)
}

async fn execute_command(
    State(server): Server,
    headers: HeaderMap,
    Json(command): Json<AdminCommand>,
) -> Result<Json<()>, Refusal> {
    server.authorize(&headers, Access::ReadWrite)?;
    if matches!(command, AdminCommand::StopIngest | AdminCommand::HoldLag { bytes: 1.. }) {
        server.require_faults()?;
    }
    tracing::info!(?command, "executing an admin command");
    server.role.execute_command(command).await.map(Json).map_err(convert_error)
}

async fn set_isolation(
    State(server): Server,
    headers: HeaderMap,
    Json(is_isolated): Json<bool>,
) -> Result<Json<()>, Refusal> {
    server.authorize(&headers, Access::ReadWrite)?;
    if is_isolated {
        server.require_faults()?;
    }
    tracing::info!(is_isolated, "changing isolation");
    server.transport.set_isolated(is_isolated);
    Ok(Json(()))
}

fn convert_error(error: porthold_core::Error) -> Refusal {
    match error.into() {
        Error::Invalid(text) => (StatusCode::BAD_REQUEST, text),
        Error::Unavailable(text) => (StatusCode::SERVICE_UNAVAILABLE, text),
        Error::Failed(text) => (StatusCode::INTERNAL_SERVER_ERROR, text),
    }
}
