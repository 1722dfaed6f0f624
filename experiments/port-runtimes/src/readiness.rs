//! The models that are built on epoll. Each exits the process when a client disconnects.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use mio::{Events, Interest, Poll, Token};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};

use crate::{BUFFER_BYTES, get_replies};

async fn serve_stream(stream: TcpStream) {
    let mut stream = tokio::net::TcpStream::from_std(stream).unwrap();
    let mut buffer = vec![0; BUFFER_BYTES];
    while let Ok(length @ 1..) = stream.read(&mut buffer).await {
        let _ = stream.write_all(get_replies(length)).await;
    }
    std::process::exit(0);
}

async fn serve_streams(streams: impl IntoIterator<Item = TcpStream>) {
    for stream in streams {
        tokio::spawn(serve_stream(stream));
    }
    std::future::pending().await
}

/// One task for each core's connections, which share the work-stealing runtime's epoll instance.
pub fn serve_grouped(groups: Vec<Vec<TcpStream>>) {
    Runtime::new().unwrap().block_on(async {
        for group in groups {
            let connections: FuturesUnordered<_> = group.into_iter().map(serve_stream).collect();
            tokio::spawn(tokio::task::unconstrained(connections.count()));
        }
        std::future::pending().await
    })
}

/// One task for each connection, on a work-stealing runtime.
pub fn serve_multi_thread(groups: Vec<Vec<TcpStream>>) {
    Runtime::new().unwrap().block_on(serve_streams(groups.into_iter().flatten()));
}

/// One task for each connection, on this thread's own runtime.
pub fn serve_current_thread(streams: Vec<TcpStream>) {
    Builder::new_current_thread().enable_all().build().unwrap().block_on(serve_streams(streams));
}

/// Connections that share an edge-triggered epoll instance.
pub struct EventLoop {
    pub poll: Poll,
    pub events: Events,
    pub streams: Vec<mio::net::TcpStream>,
}

impl EventLoop {
    pub fn new(streams: Vec<TcpStream>) -> Self {
        let poll = Poll::new().unwrap();
        let mut streams: Vec<_> = streams.into_iter().map(mio::net::TcpStream::from_std).collect();
        for (index, stream) in streams.iter_mut().enumerate() {
            poll.registry().register(stream, Token(index), Interest::READABLE).unwrap();
        }
        Self { poll, events: Events::with_capacity(1024), streams }
    }

    fn serve_events(&mut self, timeout: Option<Duration>) {
        let mut buffer = [0; BUFFER_BYTES];
        let _ = self.poll.poll(&mut self.events, timeout);
        for event in &self.events {
            let stream = &mut self.streams[event.token().0];
            let Ok(length @ 1..) = stream.read(&mut buffer) else { std::process::exit(0) };
            let _ = stream.write_all(get_replies(length));
        }
    }
}

/// An event loop with no runtime.
pub fn serve_epoll(streams: Vec<TcpStream>) {
    let mut event_loop = EventLoop::new(streams);
    loop {
        event_loop.serve_events(None);
    }
}

/// One event loop for each core, each a task of a work-stealing runtime.
pub fn serve_nested_epoll(groups: Vec<Vec<TcpStream>>) {
    Runtime::new().unwrap().block_on(async {
        for mut event_loop in groups.into_iter().map(EventLoop::new) {
            let descriptor = event_loop.poll.as_raw_fd();
            let interest = tokio::io::Interest::READABLE;
            // SAFETY: the task owns the descriptor and runs until the process exits.
            let epoll = unsafe { AsyncFd::register_with_interest(descriptor, interest) }.unwrap();
            tokio::spawn(async move {
                loop {
                    epoll.readable().await.unwrap().clear_ready();
                    event_loop.serve_events(Some(Duration::ZERO));
                }
            });
        }
        std::future::pending().await
    })
}
