//! Compares a replica's client port with Valkey's `GETRANGE` on the same cores.
//!
//! `cargo bench --bench valkey -- --valkey PATH`. Both servers hold the same pages in memory and
//! take turns under the same closed-loop, Zipf-distributed load. Every reply is checked.

use std::net::TcpListener;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Parser;
use futures::future::try_join_all;
use porthold_client::resp::Connection;
use porthold_cluster::{Cluster, StartOptions};
use porthold_config::ClusterSpec;
use porthold_core::{PAGE_SIZE, PageId, fill_initial_page, set_thread_cpus};
use porthold_net::Credentials;
use porthold_protocol::resp::{Reply, RespBuffer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::process::{Pid, Signal, kill_process};

const PAGE_COUNT: u64 = 50_000;
const FILL_SEED: u64 = 1;
const CONNECTION_COUNT: usize = 512;
const SERVER_CORES: Range<usize> = 0..4;
const CLIENT_CORES: Range<usize> = 4..16;
const LOAD_BATCH_PAGES: usize = 100;
/// Untimed load before each run, in which Valkey activates its I/O threads.
const WARM_UP: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Arguments {
    /// The Valkey executable
    #[arg(long, default_value = "valkey-server")]
    valkey: PathBuf,
    /// Bytes in each read
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=8192))]
    slice_bytes: u16,
    /// Requests that a connection sends at once
    #[arg(long, value_delimiter = ',', default_value = "1,16")]
    depths: Vec<usize>,
    /// The length of each run
    #[arg(long, default_value = "3s", value_parser = porthold_config::parse_duration)]
    duration: Duration,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    ValkeyGetRange,
    PortholdMin,
    PortholdLatest,
}

impl Command {
    fn encode_request(self, output: &mut Vec<u8>, page: usize, bytes: Range<usize>) {
        let (words, last_argument): (&[&str], _) = match self {
            Self::ValkeyGetRange => (&["GETRANGE"], bytes.end - 1),
            Self::PortholdMin => (&["PAGE.READ", "MIN", "0"], bytes.len()),
            Self::PortholdLatest => (&["PAGE.READ", "LATEST"], bytes.len()),
        };
        output.put_array_header(words.len() + 3);
        words.iter().for_each(|word| output.put_bulk(word.as_bytes()));
        [page, bytes.start, last_argument]
            .into_iter()
            .for_each(|value| output.put_bulk_number(value));
    }
}

/// Returns the bytes of a `GETRANGE` reply, or of a `PAGE.READ` reply's first slice.
fn extract_bytes(reply: Reply<'_>) -> Option<&[u8]> {
    match reply {
        Reply::Bulk(bytes) => Some(bytes),
        Reply::Array(mut elements) => extract_bytes(elements.nth(1)?),
        _ => None,
    }
}

/// Sends `reads` at once and compares each reply with `pages`.
async fn verify_reads(
    connection: &mut Connection,
    command: Command,
    reads: &[(usize, Range<usize>)],
    pages: &[Vec<u8>],
) -> Result<()> {
    let mut request = Vec::with_capacity(64 * reads.len());
    reads
        .iter()
        .for_each(|(page, bytes)| command.encode_request(&mut request, *page, bytes.clone()));
    connection.send(&request).await?;
    for (page, bytes) in reads {
        let reply = connection.receive().await?;
        let is_correct = extract_bytes(reply) == Some(&pages[*page][bytes.clone()]);
        ensure!(is_correct, "{command:?} page={page} bytes={bytes:?} returned {reply:?}");
    }
    Ok(())
}

struct Load<'a> {
    address: &'a str,
    command: Command,
    depth: usize,
    arguments: &'a Arguments,
    pages: &'a [Vec<u8>],
    start: Instant,
}

impl Load<'_> {
    /// Returns the number of verified replies within the run's duration.
    async fn run_connection(&self, seed: usize) -> Result<usize> {
        let mut connection = Connection::open(self.address, &Credentials::default()).await?;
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
            verify_reads(&mut connection, self.command, &reads, self.pages).await?;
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
            let seeds = (index..CONNECTION_COUNT).step_by(CLIENT_CORES.len());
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

/// Returns the process, which is killed when dropped, and its address.
async fn start_valkey(
    arguments: &Arguments,
    pages: &[Vec<u8>],
) -> Result<(tokio::process::Child, String)> {
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    set_thread_cpus(&Vec::from_iter(SERVER_CORES))?;
    let mut process = tokio::process::Command::new(&arguments.valkey)
        .args(["--bind", "127.0.0.1", "--port", &address.port().to_string(), "--save", ""])
        .args(["--io-threads", &SERVER_CORES.len().to_string(), "--tcp-backlog", "1024"])
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot start --valkey={}", arguments.valkey.display()))?;
    set_thread_cpus(&Vec::from_iter(CLIENT_CORES))?;
    let mut connection = loop {
        if let Some(status) = process.try_wait()? {
            bail!("Valkey ended with {status}");
        } else if let Ok(connection) =
            Connection::open(&address.to_string(), &Credentials::default()).await
        {
            break connection;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    for (page, image) in pages.iter().enumerate() {
        connection.call(&[b"SET", page.to_string().as_bytes(), image]).await?;
    }
    Ok((process, address.to_string()))
}

async fn warm_server(address: &str, command: Command, pages: &[Vec<u8>]) -> Result<()> {
    let mut connection = Connection::open(address, &Credentials::default()).await?;
    let reads: Vec<_> = (0..pages.len()).map(|page| (page, 0..PAGE_SIZE)).collect();
    for batch in reads.chunks(LOAD_BATCH_PAGES) {
        verify_reads(&mut connection, command, batch, pages).await?;
    }
    Ok(())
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
    let (process, valkey_address) = start_valkey(&arguments, &pages).await?;
    let targets = [
        (&valkey_address, process.id().context("Valkey has ended")?, Command::ValkeyGetRange),
        (&replica.address, replica_pid, Command::PortholdMin),
        (&replica.address, replica_pid, Command::PortholdLatest),
    ];
    let valkey_pid = Pid::from_raw(targets[0].1 as i32).context("Valkey has pid=0")?;
    for (address, _, command) in targets {
        warm_server(address, command, &pages).await?;
    }

    println!("Verified reads/s of {} bytes, and the server's busy cores", arguments.slice_bytes);
    println!("depth         Valkey            MIN         LATEST  MIN/Valkey  LATEST/MIN");
    for &depth in &arguments.depths {
        for _ in 0..3 {
            print!("{depth:5}");
            let mut rates = [0.0; 3];
            for ((address, pid, command), rate) in targets.into_iter().zip(&mut rates) {
                // Valkey's I/O threads keep spinning after their load has ended.
                let signal =
                    if command == Command::ValkeyGetRange { Signal::CONT } else { Signal::STOP };
                kill_process(valkey_pid, signal)?;
                let (start, start_cpu_time) = (Instant::now() + WARM_UP, read_cpu_time(pid)?);
                let load =
                    Load { address, command, depth, arguments: &arguments, pages: &pages, start };
                *rate = load.measure_rate()?;
                let cores = (read_cpu_time(pid)? - start_cpu_time)
                    .div_duration_f64(WARM_UP + start.elapsed());
                print!(" {rate:8.0} ({cores:.1})");
            }
            println!(" {:11.2} {:11.2}", rates[1] / rates[0], rates[2] / rates[1]);
        }
    }
    Ok(running.stop().await?)
}
