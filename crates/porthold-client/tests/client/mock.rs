//! Nodes that answer handshakes, `PING` and `CLUSTER.*`, and pass every other request to the test.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use porthold_client::{Client, ClientOptions, NodeAddress, PageId, Slice};
use porthold_core::{Incarnation, Lsn};
use porthold_protocol::resp::{
    Arguments, PackedPosition, PackedRead, RequestParser, RespBuffer, encode_packed_reply,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const SLICES: &[Slice] = &[Slice { page: PageId(7), offset: 0, length: 1 }];
pub const WORKER_COUNT: usize = 3;

#[derive(Default)]
pub struct MockNode {
    pub address: String,
    pub is_loading: bool,
    /// A paused node discards requests, and keeps its connections open.
    pub is_paused: bool,
    pub is_unlisted: bool,
    /// A stopped node closes each connection at its next request.
    pub is_stopped: bool,
    /// The time that each request takes on a slow link. The node then has one worker, and so one connection.
    pub transfer_time: Option<Duration>,
    pub connection_count: usize,
    pub database: u128,
    pub incarnation: Incarnation,
    /// The index and epoch of the primary that it reports instead of the current one.
    pub stale_primary: Option<(usize, u64)>,
    /// The `CLUSTER.NODES` requests that it has received.
    pub listing_count: usize,
    /// The `CLUSTER.WAIT` requests that it has received.
    pub wait_count: usize,
}

#[derive(Default)]
pub struct MockState {
    pub nodes: Vec<MockNode>,
    pub primary_index: usize,
    pub epoch: u64,
}

pub struct MockCluster {
    state: Arc<Mutex<MockState>>,
    requests: UnboundedReceiver<MockRequest>,
}

pub struct MockRequest {
    pub node_index: usize,
    /// The command's words, without its tag, `SESSION` and `TIMEOUT`. A packed read has those of its text form.
    pub text: String,
    pub session_token: Option<String>,
    tag: String,
    /// `None` closes the connection.
    output: UnboundedSender<Option<Vec<u8>>>,
}

impl MockRequest {
    pub fn send_raw(&self, text: &str) {
        self.output.send(Some(text.into())).unwrap();
    }

    pub fn send_reply(&self, line: &str) {
        self.send_raw(&format!("*2\r\n:{}\r\n{line}\r\n", self.tag));
    }

    /// Answers a read of one slice.
    pub fn send_slice(&self, lsn: u64, text: &str) {
        self.send_slices(lsn, &[text]);
    }

    pub fn send_slices(&self, lsn: u64, texts: &[&str]) {
        self.output.send(Some(self.encode_slices(lsn, texts))).unwrap();
    }

    fn encode_slices(&self, lsn: u64, texts: &[&str]) -> Vec<u8> {
        let mut reply = format!("*2\r\n:{}\r\n", self.tag).into_bytes();
        let slices = texts.iter().map(|text| (Lsn(1), text.len()));
        encode_packed_reply(Lsn(lsn), slices, texts.concat().as_bytes(), &mut reply);
        reply
    }

    /// Answers a read of one slice of `length` bytes, with one byte in each `interval`.
    pub async fn send_slice_slowly(&self, length: usize, interval: Duration) {
        let mut reply = self.encode_slices(1, &[&"a".repeat(length)]);
        reply.truncate(reply.len() - length - 2);
        self.output.send(Some(reply)).unwrap();
        for _ in 0..length {
            sleep(interval).await;
            self.send_raw("a");
        }
        self.send_raw("\r\n");
    }

    pub fn close_connection(&self) {
        self.output.send(None).unwrap();
    }
}

impl MockCluster {
    /// Starts `node_count` nodes, named `node-0` and so on. The first is the primary.
    pub async fn start(node_count: usize) -> Self {
        let (state, (sender, requests)) = (Arc::<Mutex<MockState>>::default(), unbounded_channel());
        for index in 0..node_count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            state.lock().nodes.push(MockNode { address, ..MockNode::default() });
            let (state, sender) = (state.clone(), sender.clone());
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(serve_connection(socket, index, state.clone(), sender.clone()));
                }
            });
        }
        Self { state, requests }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, MockState> {
        self.state.lock()
    }

    /// Makes node `successor_index` the primary, which the old primary does not learn.
    pub fn replace_isolated_primary(&self, successor_index: usize) {
        let MockState { nodes, primary_index, epoch } = &mut *self.lock_state();
        nodes[*primary_index].stale_primary = Some((*primary_index, *epoch));
        (*primary_index, *epoch) = (successor_index, *epoch + 1);
    }

    /// Returns a client to which every node is ready.
    pub async fn connect_client(&self) -> Client {
        let options = ClientOptions { timeout: TEST_TIMEOUT, ..ClientOptions::default() };
        let nodes =
            Vec::from_iter(self.lock_state().nodes.iter().enumerate().map(|(index, it)| {
                NodeAddress { name: format!("node-{index}"), address: it.address.clone() }
            }));
        let client = Client::with_nodes(nodes, options);
        wait_until(|| client.list_nodes().iter().all(|node| node.is_ready)).await;
        client
    }

    pub async fn receive_request(&mut self) -> MockRequest {
        timeout(TEST_TIMEOUT, self.requests.recv()).await.expect("no request arrived").unwrap()
    }

    pub fn has_request(&self) -> bool {
        !self.requests.is_empty()
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(TEST_TIMEOUT, wait).await.expect("the condition is false");
}

async fn serve_connection(
    mut socket: TcpStream,
    node_index: usize,
    state: Arc<Mutex<MockState>>,
    requests: UnboundedSender<MockRequest>,
) {
    socket.set_nodelay(true).unwrap();
    state.lock().nodes[node_index].connection_count += 1;
    let (output, mut replies) = unbounded_channel::<Option<Vec<u8>>>();
    let (mut input, mut parser) = (Vec::with_capacity(64 << 10), RequestParser::default());
    loop {
        let is_open = tokio::select! {
            result = socket.read_buf(&mut input) => result.is_ok_and(|length| length > 0),
            Some(reply) = replies.recv() => match reply {
                Some(text) => socket.write_all(&text).await.is_ok(),
                None => false,
            },
        };
        if !is_open || state.lock().nodes[node_index].is_stopped {
            break;
        }
        // The link keeps its rate although timers are late on a busy machine.
        let mut transferred_at = tokio::time::Instant::now();
        while let Some((arguments, length)) = parser.parse_request(&input, usize::MAX).unwrap() {
            let mut words = list_words(arguments);
            parser.reset();
            input.drain(..length);
            let mut take_option = |name| {
                let index = words.iter().position(|word| word == name)?;
                words.drain(index..index + 2).next_back()
            };
            let (tag, _) = (take_option("TAG").unwrap_or_default(), take_option("TIMEOUT"));
            let session_token = take_option("SESSION");
            let request = MockRequest {
                node_index,
                text: words.join(" "),
                session_token,
                tag,
                output: output.clone(),
            };
            let transfer_time = state.lock().nodes[node_index].transfer_time;
            if let Some(transfer_time) = transfer_time {
                while let Ok(Some(text)) = replies.try_recv() {
                    let _ = socket.write_all(&text).await;
                }
                transferred_at += transfer_time;
                tokio::time::sleep_until(transferred_at).await;
            }
            if words[0] == "CLUSTER.WAIT" {
                tokio::spawn(answer_wait(state.clone(), request, words));
                continue;
            }
            let mut state = state.lock();
            state.nodes[node_index].listing_count += usize::from(words[0] == "CLUSTER.NODES");
            match answer_control_command(&state, node_index, &words[0]) {
                _ if state.nodes[node_index].is_paused => {}
                Some(line) if request.tag.is_empty() => request.send_raw(&format!("{line}\r\n")),
                Some(line) => request.send_reply(&line),
                None => drop(requests.send(request)),
            }
        }
    }
    state.lock().nodes[node_index].connection_count -= 1;
}

fn list_words(arguments: Arguments<'_>) -> Vec<String> {
    let mut words = Vec::from_iter(arguments.clone().map(|it| it.escape_ascii().to_string()));
    if words.get(3).is_none_or(|word| word != "PACKED") {
        return words;
    }
    words.truncate(3);
    let (read, slices) = PackedRead::decode_argument(arguments.last().unwrap()).unwrap();
    match read.position {
        PackedPosition::Latest => words.push("LATEST".into()),
        PackedPosition::Min(lsn) => words.extend(["MIN".into(), lsn.to_string()]),
        PackedPosition::At(lsn) => words.extend(["AT".into(), lsn.to_string()]),
    }
    if read.token != Lsn(0) {
        words.extend(["SESSION".into(), read.token.to_string()]);
    }
    for slice in slices {
        let numbers = [slice.page.0, slice.offset.into(), slice.length.into()];
        words.extend(numbers.map(|number| number.to_string()));
    }
    words
}

async fn answer_wait(state: Arc<Mutex<MockState>>, request: MockRequest, words: Vec<String>) {
    state.lock().nodes[request.node_index].wait_count += 1;
    let get_epoch = || {
        let state = state.lock();
        state.nodes[request.node_index].stale_primary.map_or(state.epoch, |(_, epoch)| epoch)
    };
    let known_epoch: u64 = words[1].parse().unwrap();
    let wait_timeout = Duration::from_millis(words[2].parse().unwrap());
    let _ = timeout(wait_timeout, wait_until(|| get_epoch() > known_epoch)).await;
    if !state.lock().nodes[request.node_index].is_paused && !request.output.is_closed() {
        request.send_reply(&format!(":{}", get_epoch()));
    }
}

fn answer_control_command(state: &MockState, index: usize, name: &str) -> Option<String> {
    let mut reply = Vec::new();
    let (primary_index, epoch) =
        state.nodes[index].stale_primary.unwrap_or((state.primary_index, state.epoch));
    match name {
        "PING" if state.nodes[index].is_loading => reply.put_line(b'-', "LOADING starting"),
        "PING" => reply.put_line(b'+', "PONG"),
        "INFO" => {
            let role = if primary_index == index { "master" } else { "slave" };
            let worker_count = state.nodes[index].transfer_time.map_or(WORKER_COUNT, |_| 1);
            let text = format!(
                "node:node-{index}\r\nworkers:{worker_count}\r\nrole:{role}\r\n\
                 database:{:032x}\r\nincarnation:{}\r\nepoch:{epoch}",
                state.nodes[index].database, state.nodes[index].incarnation
            );
            reply.put_bulk(text.as_bytes());
        }
        "CLUSTER.NODES" => {
            let members = state.nodes.iter().enumerate().filter(|(_, node)| !node.is_unlisted);
            reply.put_array_header(members.clone().count());
            for (index, node) in members {
                let role = if primary_index == index { "primary" } else { "replica" };
                reply.put_array_header(3);
                for field in [&format!("node-{index}"), &node.address, role] {
                    reply.put_bulk(field.as_bytes());
                }
            }
        }
        _ => return None,
    }
    Some(String::from_utf8(reply).unwrap().trim_end().into())
}
