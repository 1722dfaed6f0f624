//! Compares a replica's client port with Valkey and memcached on the same cores.
//!
//! `cargo bench --bench valkey -- --valkey PATH --memcached PATH`. The servers hold the same pages in
//! memory and take turns under the same closed-loop, Zipf-distributed load. Every reply is checked.

mod commits;
mod connection;

use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use porthold_client::{Client, ClientOptions};
use porthold_cluster::{Cluster, StartOptions};
use porthold_config::ClusterSpec;
use porthold_core::{PAGE_SIZE, PageId, fill_initial_page, set_thread_cpus};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::process::{Pid, Signal, kill_process};

use crate::commits::run_commits;
use crate::connection::{Command, Connection};

const PAGE_COUNT: u64 = 50_000;
const FILL_SEED: u64 = 1;
const SESSION_COUNT: usize = 512;
/// In the multiplexed runs.
const SESSIONS_PER_CONNECTION: usize = 32;
const SERVER_CORES: Range<usize> = 0..4;
const CLIENT_CORES: Range<usize> = 4..16;
/// Untimed load before each run, in which Valkey activates its I/O threads.
const WARM_UP: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Arguments {
    /// The Valkey executable
    #[arg(long, default_value = "valkey-server")]
    valkey: PathBuf,
    /// The memcached executable, of version 1.6 or later
    #[arg(long, default_value = "memcached")]
    memcached: PathBuf,
    /// Bytes in each read
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=8192))]
    slice_bytes: u16,
    /// The primary's commits a second, during every server's runs
    #[arg(long, default_value_t = 0)]
    commits_per_second: u64,
    /// Requests that each of 512 connections sends at once. With none, only 16 connections run
    #[arg(long, num_args = 0.., value_delimiter = ',', default_value = "1,16")]
    depths: Vec<usize>,
    /// The servers and commands to run [default: all]
    #[arg(long, value_delimiter = ',')]
    commands: Vec<Command>,
    /// The length of each run
    #[arg(long, default_value = "3s", value_parser = porthold_config::parse_duration)]
    duration: Duration,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

struct Load<'a> {
    address: &'a str,
    command: Command,
    connection_count: usize,
    depth: usize,
    arguments: &'a Arguments,
    pages: &'a [Vec<u8>],
    start: Instant,
}

impl Load<'_> {
    /// Returns the number of verified replies within the run's duration.
    async fn run_connection(&self, seed: usize) -> Result<usize> {
        let mut connection = Connection::open(self.address, self.command).await?;
        let (mut random, zipf) =
            (SmallRng::seed_from_u64(seed as u64), Zipf::new(PAGE_COUNT as f64, 0.99)?);
        let length = usize::from(self.arguments.slice_bytes);
        let (mut reads, mut reply_count) = (Vec::new(), 0);
        loop {
            reads.clear();
            reads.resize_with(self.depth, || {
                let offset = random.random_range(0..PAGE_SIZE / length) * length;
                (random.sample(zipf) as usize - 1, offset..offset + length)
            });
            connection.verify_reads(&reads, self.pages).await?;
            match Instant::now().checked_duration_since(self.start) {
                None => {}
                Some(elapsed) if elapsed < self.arguments.duration => reply_count += self.depth,
                Some(_) => return Ok(reply_count),
            }
        }
    }

    fn measure_rate(&self) -> Result<f64> {
        let run_thread = |index: usize| {
            set_thread_cpus(&[CLIENT_CORES.start + index])?;
            let seeds = (index..self.connection_count).step_by(CLIENT_CORES.len());
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let counts =
                runtime.block_on(try_join_all(seeds.map(|seed| self.run_connection(seed))));
            Ok(counts?.iter().sum::<usize>())
        };
        let reply_count: Result<usize> = std::thread::scope(|scope| {
            let indexes = 0..CLIENT_CORES.len();
            let threads: Vec<_> =
                indexes.map(|index| scope.spawn(move || run_thread(index))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a client panicked")).sum()
        });
        Ok(reply_count? as f64 / self.arguments.duration.as_secs_f64())
    }
}

fn read_cpu_time(pid: u32) -> Result<Duration> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // utime and stime are fields 14 and 15 (proc_pid_stat(5)). Field 2 may contain spaces.
    let fields = text.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2);
    let ticks: f64 = fields.map(str::parse::<f64>).sum::<Result<_, _>>()?;
    Ok(Duration::from_secs_f64(ticks / rustix::param::clock_ticks_per_second() as f64))
}

/// Another cache server. Dropping it kills the process.
struct Peer {
    address: String,
    pid: u32,
    _process: tokio::process::Child,
}

impl Peer {
    /// The last of `options` takes the port number.
    async fn start(executable: &Path, options: &[&str]) -> Result<Self> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        set_thread_cpus(&Vec::from_iter(SERVER_CORES))?;
        let mut process = tokio::process::Command::new(executable)
            .args(options)
            .arg(address.port().to_string())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", executable.display()))?;
        set_thread_cpus(&Vec::from_iter(CLIENT_CORES))?;
        while TcpStream::connect(address).is_err() {
            if let Some(status) = process.try_wait()? {
                bail!("{} ended with {status}", executable.display());
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let pid = process.id().expect("the process has not been reaped");
        Ok(Self { address: address.to_string(), pid, _process: process })
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let core_count = std::thread::available_parallelism()?.get();
    ensure!(
        core_count > CLIENT_CORES.end,
        "core_count={core_count} is not above {}",
        CLIENT_CORES.end
    );
    let mut pages = vec![vec![0; PAGE_SIZE]; PAGE_COUNT as usize];
    for (page, image) in (0..).zip(&mut pages) {
        fill_initial_page(Some(FILL_SEED), PageId(page), image);
    }

    let mut spec =
        ClusterSpec { replica_count: 1, fill_seed: Some(FILL_SEED), ..ClusterSpec::default() };
    spec.settings.cache_size = ByteSize::gib(1);
    spec.cpu_sets = vec![
        ("replica-0".into(), SERVER_CORES.collect()),
        ("*".into(), (CLIENT_CORES.end..core_count).collect()),
    ];
    let directory = tempfile::tempdir()?;
    let cluster = Cluster::create_local(directory.path().join("cluster"), &spec)?;
    let executable = env!("CARGO_BIN_EXE_porthold").into();
    let running = cluster.start(StartOptions { executable, is_temporary: true }).await?;
    let mut nodes = cluster.get_status().await.into_iter();
    let replica = nodes.find(|node| node.name == "replica-0").context("no replica")?;
    let replica_pid = replica.pid.context("the replica has ended")?;
    let slice_bytes = usize::from(arguments.slice_bytes);
    let thread_count = SERVER_CORES.len().to_string();
    let valkey_options = [
        "--bind",
        "127.0.0.1",
        "--save",
        "",
        "--tcp-backlog",
        "1024",
        "--io-threads",
        &thread_count,
        "--port",
    ];
    let memcached_options =
        ["-l", "127.0.0.1", "-u", "nobody", "-m", "8192", "-t", &thread_count, "-p"];
    let valkey = Peer::start(&arguments.valkey, &valkey_options).await?;
    let mut memcached = None;
    let mut targets = Vec::new();
    let commands =
        if arguments.commands.is_empty() { Command::value_variants() } else { &arguments.commands };
    for &command in commands {
        let (address, pid) = match command {
            Command::Valkey => (&valkey.address, valkey.pid),
            Command::Memcached => {
                let peer = Peer::start(&arguments.memcached, &memcached_options).await?;
                let peer = memcached.insert(peer);
                (&peer.address, peer.pid)
            }
            _ => (&replica.address, replica_pid),
        };
        targets.push((address.clone(), pid, command));
        Connection::open(address, command).await?.load_pages(&pages, slice_bytes).await?;
    }

    set_thread_cpus(&Vec::from_iter(CLIENT_CORES.end..core_count))?;
    let commit_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    // Dropping it here would panic, and so hide the error that ends the benchmark.
    let commit_runtime = std::mem::ManuallyDrop::new(commit_runtime);
    let cluster_file = directory.path().join("cluster/cluster.toml");
    let client =
        commit_runtime.spawn(Client::open(cluster_file, ClientOptions::default())).await??;
    let commit_count = Arc::new(AtomicU64::new(0));
    let commits_started_at = Instant::now();
    commit_runtime.spawn(run_commits(client, arguments.commits_per_second, commit_count.clone()));

    println!("Thousands of verified reads/s of {slice_bytes} bytes, and the server's busy cores");
    let headings = commands.iter().map(|command| format!("{:>13}", format!("{command:?}")));
    println!("connections depth{}", headings.collect::<String>());
    let multiplexed_shape = (SESSION_COUNT / SESSIONS_PER_CONNECTION, SESSIONS_PER_CONNECTION);
    let shapes = arguments.depths.iter().map(|&depth| (SESSION_COUNT, depth));
    let valkey_pid = Pid::from_raw(valkey.pid as i32).context("Valkey has pid=0")?;
    for (connection_count, depth) in shapes.chain([multiplexed_shape]) {
        for _ in 0..3 {
            print!("{connection_count:11} {depth:5}");
            for &(ref address, pid, command) in &targets {
                // Valkey's I/O threads keep spinning after their load has ended.
                let signal = if command == Command::Valkey { Signal::CONT } else { Signal::STOP };
                kill_process(valkey_pid, signal)?;
                let (start, start_cpu_time) = (Instant::now() + WARM_UP, read_cpu_time(pid)?);
                let (arguments, pages) = (&arguments, &pages[..]);
                let load =
                    Load { address, command, connection_count, depth, arguments, pages, start };
                let rate = load.measure_rate()?;
                let cores = (read_cpu_time(pid)? - start_cpu_time)
                    .div_duration_f64(WARM_UP + start.elapsed());
                print!(" {:6.0} ({cores:.1})", rate / 1000.0);
            }
            println!();
        }
    }
    let commit_rate =
        commit_count.load(Ordering::Relaxed) as f64 / commits_started_at.elapsed().as_secs_f64();
    println!("beside {commit_rate:.0} successful commits/s");
    std::mem::ManuallyDrop::into_inner(commit_runtime).shutdown_background();
    Ok(running.stop().await?)
}
