//! A compute with a client port, and a client that shares no code with it.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use porthold_compute::{Compute, ComputeConfig, StartRole};
use porthold_compute_node::{ClientPort, Limits};
use porthold_core::Deadline;
use porthold_core::metrics::Registry;
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_net::{Credentials, Stream, Transport, Workers};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::{sleep, timeout};

pub const PAGE_COUNT: u64 = 100_000;
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const PRIMARY_ADDRESS: &str = "127.0.0.1:1";

pub fn get_deadline() -> Deadline {
    Deadline::now() + TEST_TIMEOUT
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = get_deadline();
    while !condition() {
        assert!(Deadline::now() < deadline, "the condition is false after {TEST_TIMEOUT:?}");
        sleep(Duration::from_millis(2)).await;
    }
}

#[derive(Default)]
pub struct ServerOptions {
    pub log: MemoryLog,
    pub is_replica: bool,
    pub credentials: Credentials,
    pub limits: Limits,
    pub configure: Option<fn(&mut ComputeConfig)>,
}

pub struct Server {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    pub compute: Compute,
    pub port: ClientPort,
    pub address: String,
    pub workers: Workers,
    pub credentials: Credentials,
}

impl ServerOptions {
    /// Returns a server that may still be loading.
    pub fn spawn(self) -> Server {
        let Self { log, is_replica, credentials, limits, configure } = self;
        let pages = MemoryPages::new(&log, None);
        let mut config =
            ComputeConfig::new(if is_replica { "replica-0" } else { "primary" }, PAGE_COUNT);
        config.cache.capacity_bytes = 16 << 20;
        config.remembered_commit_ids = 100_000;
        config.max_staleness = 10 * TEST_TIMEOUT;
        if !is_replica {
            config.start_role = StartRole::PrimaryIfVacant;
            config.identity.address = Some(PRIMARY_ADDRESS.into());
        }
        if let Some(configure) = configure {
            configure(&mut config);
        }
        let compute =
            Compute::start(config, Arc::new(log.clone()), Arc::new(pages.clone())).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers().max(2);
        let workers = Workers::start("port", worker_count, &[]).unwrap();
        let transport = Transport::new(credentials.clone()).with_workers(workers.clone());
        let port = ClientPort::start(listener, compute.clone(), &transport, limits).unwrap();
        Server { log, pages, compute, port, address, workers, credentials }
    }

    pub async fn start(self) -> Server {
        let server = self.spawn();
        server.compute.wait_until_ready(get_deadline()).await.unwrap();
        server
    }
}

impl Server {
    pub async fn start_primary() -> Self {
        ServerOptions::default().start().await
    }

    pub async fn start_replica() -> Self {
        ServerOptions { is_replica: true, ..ServerOptions::default() }.start().await
    }

    pub async fn start_with_limits(limits: Limits) -> Self {
        ServerOptions { limits, ..ServerOptions::default() }.start().await
    }

    pub async fn connect(&self) -> Client {
        Client(BufReader::new(self.credentials.connect(&self.address).await.unwrap()))
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        let mut metrics = Registry::new();
        self.port.collect_metrics(&mut metrics);
        metrics[name] as u64
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    Simple(String),
    Error(String),
    Integer(u64),
    Bulk(Vec<u8>),
    Array(Vec<Value>),
    Map(Vec<Value>),
}

impl Value {
    pub fn from_text(text: &str) -> Self {
        Self::Bulk(text.into())
    }

    #[track_caller]
    pub fn expect_ok(self) {
        assert_eq!(self, Self::Simple("OK".into()));
    }

    #[track_caller]
    pub fn expect_error(self, prefix: &str) {
        assert!(
            matches!(&self, Self::Error(text) if text.starts_with(prefix)),
            "expected {prefix:?}, got {self:?}"
        );
    }

    #[track_caller]
    pub fn into_integer(self) -> u64 {
        let Self::Integer(value) = self else { panic!("expected an integer, got {self:?}") };
        value
    }

    #[track_caller]
    pub fn into_text(self) -> String {
        let Self::Bulk(bytes) = self else { panic!("expected a bulk string, got {self:?}") };
        String::from_utf8(bytes).unwrap()
    }

    /// Returns the LSN of a read, and each slice's page LSN and contents.
    #[track_caller]
    pub fn into_read(self) -> (u64, Vec<(u64, String)>) {
        let Self::Array(mut elements) = self else { panic!("expected an array, got {self:?}") };
        let lsn = elements.remove(0).into_integer();
        let slices = elements.into_iter().map(|slice| {
            let Self::Array(pair) = slice else { panic!("expected a pair, got {slice:?}") };
            let [page_lsn, bytes] = pair.try_into().unwrap();
            (page_lsn.into_integer(), bytes.into_text())
        });
        (lsn, slices.collect())
    }

    /// Returns the contents of a read's only slice.
    #[track_caller]
    pub fn into_slice(self) -> String {
        let [(_, contents)] = self.into_read().1.try_into().unwrap();
        contents
    }
}

/// Encodes each line as one command, with its arguments separated by single spaces.
pub fn encode_commands(lines: &str) -> Vec<u8> {
    let mut text = String::new();
    for line in lines.lines() {
        text += &format!("*{}\r\n", line.split(' ').count());
        line.split(' ').for_each(|word| text += &format!("${}\r\n{word}\r\n", word.len()));
    }
    text.into()
}

pub struct Client(pub BufReader<Stream>);

impl Client {
    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        timeout(TEST_TIMEOUT, self.0.write_all(bytes)).await.unwrap().unwrap();
        self.0.flush().await.unwrap();
    }

    pub async fn send(&mut self, lines: &str) {
        self.send_bytes(&encode_commands(lines)).await;
    }

    pub async fn call(&mut self, line: &str) -> Value {
        self.send(line).await;
        self.receive().await
    }

    pub async fn receive(&mut self) -> Value {
        let mut line = String::new();
        timeout(TEST_TIMEOUT, self.0.read_line(&mut line)).await.unwrap().unwrap();
        let (marker, text) = line.strip_suffix("\r\n").expect("the server closed").split_at(1);
        let number = text.parse::<usize>();
        match marker {
            "+" => Value::Simple(text.into()),
            "-" => Value::Error(text.into()),
            ":" => Value::Integer(number.unwrap() as u64),
            "*" => Value::Array(self.receive_many(number.unwrap()).await),
            "%" => Value::Map(self.receive_many(2 * number.unwrap()).await),
            "$" => {
                let mut bytes = vec![0; number.unwrap() + 2];
                timeout(TEST_TIMEOUT, self.0.read_exact(&mut bytes)).await.unwrap().unwrap();
                Value::Bulk(bytes.strip_suffix(b"\r\n").unwrap().into())
            }
            _ => panic!("unexpected reply {line:?}"),
        }
    }

    pub async fn receive_many(&mut self, count: usize) -> Vec<Value> {
        let mut values = Vec::new();
        while values.len() < count {
            values.push(Box::pin(self.receive()).await);
        }
        values
    }

    /// Asserts that the server ends the stream with no further reply.
    pub async fn expect_end(&mut self) {
        let mut rest = String::new();
        timeout(TEST_TIMEOUT, self.0.read_to_string(&mut rest)).await.unwrap().unwrap();
        assert_eq!(rest, "");
    }
}
