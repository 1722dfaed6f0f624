//! Servers that answer each 64-byte request with 96 bytes, one for each I/O model, and their load.
//!
//! `compare.sh` runs them alternately. The results are in `journal/design/client-port-runtime.md`.

mod load;
mod readiness;
mod uring;

use std::net::{TcpListener, TcpStream};

const REQUEST_BYTES: usize = 64;
const REPLY_BYTES: usize = 96;
const CONNECTION_COUNT: usize = 512;
const BUFFER_BYTES: usize = 4096;
static REPLIES: [u8; BUFFER_BYTES * 2] = [b'r'; BUFFER_BYTES * 2];

/// Returns the replies to `length` request bytes. On loopback, requests arrive whole.
fn get_replies(length: usize) -> &'static [u8] {
    assert_eq!(length % REQUEST_BYTES, 0);
    &REPLIES[..length / REQUEST_BYTES * REPLY_BYTES]
}

/// Deals `streams` into one group for each available core.
fn partition_streams(streams: impl Iterator<Item = TcpStream>) -> Vec<Vec<TcpStream>> {
    let core_count = std::thread::available_parallelism().unwrap().get();
    let mut groups: Vec<Vec<_>> = (0..core_count).map(|_| Vec::new()).collect();
    for (index, stream) in streams.enumerate() {
        stream.set_nodelay(true).unwrap();
        stream.set_nonblocking(true).unwrap();
        groups[index % core_count].push(stream);
    }
    groups
}

fn run_threads(groups: Vec<Vec<TcpStream>>, serve: fn(Vec<TcpStream>)) {
    std::thread::scope(|scope| {
        for group in groups {
            scope.spawn(move || serve(group));
        }
    });
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
    match arguments[..] {
        ["load", address, server_pid, depth, rate] => {
            load::run_load(address, server_pid, depth.parse().unwrap(), rate.parse().unwrap());
        }
        ["serve", model] => {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            if let Ok(algorithm) = std::env::var("CONGESTION_CONTROL") {
                socket2::SockRef::from(&listener).set_tcp_congestion(algorithm.as_bytes()).unwrap();
            }
            println!("{} {}", listener.local_addr().unwrap(), std::process::id());
            let streams = listener.incoming().take(CONNECTION_COUNT).map(Result::unwrap);
            let groups = partition_streams(streams);
            match model {
                "tokio-multi" => readiness::serve_multi_thread(groups),
                "tokio-grouped" => readiness::serve_grouped(groups),
                "tokio-nested" => readiness::serve_nested_epoll(groups),
                "tokio-per-core" => run_threads(groups, readiness::serve_current_thread),
                "epoll" => run_threads(groups, readiness::serve_epoll),
                "uring" => run_threads(groups, uring::serve_uring),
                _ => panic!("unknown model {model:?}"),
            }
        }
        _ => panic!("usage: serve MODEL | load ADDRESS SERVER_PID DEPTH RATE"),
    }
}
