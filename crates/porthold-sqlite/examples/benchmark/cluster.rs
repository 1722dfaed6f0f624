//! The local cluster, and the SQLite processes on it.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use porthold_cluster::{Cluster, Fault, FaultAction, Filler, RunningCluster, StartOptions};
use porthold_config::{ClusterConfig, ClusterSpec, DelayRange, Role};
use rusqlite::Connection;

/// A worker for each compute's connection. With the default of 2, the primary's fetches queue behind
/// a replica's scan.
const PAGE_THREAD_COUNT: usize = 4;
/// Holds the largest database that the arguments allow.
const NODE_CACHE_SIZE: bytesize::ByteSize = bytesize::ByteSize::gib(2);

/// Three log nodes and two page nodes that add 1 to 5 ms to each fetch.
pub struct BenchmarkCluster {
    _running: RunningCluster,
    cluster: Cluster,
    runtime: tokio::runtime::Runtime,
    directory: tempfile::TempDir,
    /// The local file that was imported.
    pub source_path: PathBuf,
}

impl BenchmarkCluster {
    /// Imports the database that `create_file` writes at the path that it is given.
    pub fn start(create_file: impl FnOnce(&Path) -> Result<()>) -> Result<Self> {
        let spec = ClusterSpec { has_primary: false, replica_count: 0, ..Default::default() };
        Self::start_with_spec(spec, create_file)
    }

    /// Like [`Self::start`], with the compute nodes `primary` and `replica-0`.
    pub fn start_with_computes(create_file: impl FnOnce(&Path) -> Result<()>) -> Result<Self> {
        let mut spec = ClusterSpec { replica_count: 1, ..Default::default() };
        spec.settings.cache_size = NODE_CACHE_SIZE;
        Self::start_with_spec(spec, create_file)
    }

    /// Like [`Self::start`], with an SSD tier in `ssd_directory` for the embedded compute.
    pub fn start_with_ssd(
        ssd_directory: &Path,
        create_file: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<Self> {
        let mut spec = ClusterSpec { has_primary: false, replica_count: 0, ..Default::default() };
        spec.settings.ssd_cache_size = bytesize::ByteSize::gib(1);
        spec.settings.ssd_cache_directory = Some(ssd_directory.into());
        Self::start_with_spec(spec, create_file)
    }

    fn start_with_spec(
        mut spec: ClusterSpec,
        create_file: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<Self> {
        let executable = std::env::current_exe()?.with_file_name("../porthold");
        ensure!(executable.exists(), "{} is not built", executable.display());
        spec.injection.fetch_delay = DelayRange(Duration::from_millis(1), Duration::from_millis(5));
        let directory = tempfile::tempdir()?;
        let mut cluster = Cluster::create_local(directory.path().join("cluster"), &spec)?;
        let mut config = ClusterConfig::clone(&cluster.config());
        for node in config.nodes.iter_mut().filter(|node| node.role == Role::Page) {
            node.process.thread_count = Some(PAGE_THREAD_COUNT);
        }
        cluster.replace_config(config)?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let running =
            runtime.block_on(cluster.start(StartOptions { executable, is_temporary: true }))?;
        let source_path = directory.path().join("source.db");
        create_file(&source_path)?;
        let started = Self { _running: running, cluster, runtime, directory, source_path };

        let started_at = Instant::now();
        let parameters =
            if spec.has_primary { "node=primary&role=primary" } else { "role=primary" };
        let connection = Connection::open(started.get_uri(parameters))?;
        connection.query_row(
            "SELECT porthold_import(?)",
            [started.source_path.to_str()],
            |_| Ok(()),
        )?;
        let megabytes = started.source_path.metadata()?.len() / 1_000_000;
        println!("imported {megabytes} MB in {:.1?}", started_at.elapsed());
        Ok(started)
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_uri(&self, parameters: &str) -> String {
        format!(
            "file:bank?vfs=porthold&cluster={}&{parameters}",
            self.cluster.cluster_file().display()
        )
    }

    /// Returns the URI of `role` through `node` or, without a node, the local file's path.
    pub fn get_location(&self, node: Option<&str>, role: &str) -> String {
        match node {
            Some(node) => self.get_uri(&format!("node={node}&role={role}")),
            None => self.source_path.display().to_string(),
        }
    }

    /// Returns the number of pages that the compute `node` has fetched.
    pub fn count_fetches(&self, node: &str) -> Result<u64> {
        let node = self.cluster.find_compute(node)?;
        let report = self.runtime.block_on(self.cluster.get_node_status(&node));
        let count = report.metrics.get("cache_fetches_total");
        Ok(*count.with_context(|| format!("no metrics from node={}", node.name))? as u64)
    }

    /// `bytes` is `None` or, to end a lag, `Some(0)`.
    pub fn apply_fault(&self, action: FaultAction, node: &str, bytes: Option<u64>) -> Result<()> {
        let bytes = bytes.map(bytesize::ByteSize);
        let fault =
            Fault { action, nodes: vec![node.into()], is_cold: false, is_forced: false, bytes };
        Ok(self.runtime.block_on(self.cluster.apply_fault(
            &fault,
            &mut Filler::new(0, 1),
            |_| {},
        ))?)
    }
}

/// A child that runs this program. It exits when its standard input closes.
pub struct Worker {
    child: Child,
    reader: JoinHandle<Vec<Report>>,
}

/// A line of a worker's output: a kind, and numbers.
pub struct Report {
    pub received_at: Instant,
    pub kind: String,
    pub numbers: Vec<i64>,
}

impl Worker {
    /// Returns once the child has printed its first line.
    pub fn spawn(arguments: &[String]) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut child =
            command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(child.stdout.take().expect("it is piped"));
        ensure!(output.read_line(&mut String::new())? > 0, "{} did not start", arguments[0]);
        let reader = std::thread::spawn(move || {
            let (mut reports, mut line) = (Vec::new(), String::new());
            // A kill can cut the last line short.
            while output.read_line(&mut line).is_ok() && line.ends_with('\n') {
                let mut words = line.split_ascii_whitespace();
                let kind = words.next().unwrap_or_default().into();
                let numbers = words.map(|word| word.parse().expect("it is a number")).collect();
                reports.push(Report { received_at: Instant::now(), kind, numbers });
                line.clear();
            }
            reports
        });
        Ok(Self { child, reader })
    }

    /// Sends SIGKILL and returns everything that the child reported.
    pub fn kill(mut self) -> Result<Vec<Report>> {
        let exit_status = self.child.try_wait()?;
        ensure!(exit_status.is_none(), "a worker failed: {exit_status:?}");
        self.child.kill()?;
        self.child.wait()?;
        Ok(self.reader.join().expect("the reader does not panic"))
    }
}

/// Tells the parent that this worker has started, and ties this process to the parent's life.
pub fn report_start() {
    println!("started");
    std::thread::spawn(|| {
        let _ = std::io::stdin().read_line(&mut String::new());
        std::process::exit(0);
    });
}
