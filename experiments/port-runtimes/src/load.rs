//! The load: closed loop, or paced to a fixed rate to measure CPU time for each request.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use crate::readiness::EventLoop;
use crate::{BUFFER_BYTES, CONNECTION_COUNT, REQUEST_BYTES, get_replies, partition_streams};

const DURATION: Duration = Duration::from_secs(2);

/// Returns the CPU time of every thread of process `pid`.
fn read_cpu_time(pid: &str) -> Duration {
    let read_thread_time = |task: std::fs::DirEntry| {
        let text = std::fs::read_to_string(task.path().join("schedstat")).unwrap();
        Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
    };
    std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().map(read_thread_time).sum()
}

/// Returns the latency of each round trip. A `rate` of 0 means no limit.
fn drive_connections(event_loop: &mut EventLoop, depth: usize, rate: f64) -> Vec<Duration> {
    let requests = vec![b'q'; depth * REQUEST_BYTES];
    let mut idle: VecDeque<_> = (0..event_loop.streams.len()).collect();
    let start = Instant::now();
    let mut send_times = vec![start; idle.len()];
    let (mut latencies, mut sent_count, mut buffer) = (Vec::new(), 0.0, [0; BUFFER_BYTES]);
    while start.elapsed() < DURATION {
        while (rate == 0.0 || sent_count < start.elapsed().as_secs_f64() * rate)
            && let Some(index) = idle.pop_front()
        {
            send_times[index] = Instant::now();
            event_loop.streams[index].write_all(&requests).unwrap();
            sent_count += depth as f64;
        }
        // Pacing needs a finer timer than epoll's millisecond, so a paced client spins.
        let timeout = if rate == 0.0 { DURATION } else { Duration::ZERO };
        event_loop.poll.poll(&mut event_loop.events, Some(timeout)).unwrap();
        for index in event_loop.events.iter().map(|event| event.token().0) {
            let length = event_loop.streams[index].read(&mut buffer).unwrap();
            assert_eq!(&buffer[..length], get_replies(requests.len()));
            latencies.push(send_times[index].elapsed());
            idle.push_back(index);
        }
    }
    latencies
}

pub fn run_load(address: &str, server_pid: &str, depth: usize, rate: f64) {
    let streams = (0..CONNECTION_COUNT).map(|_| TcpStream::connect(address).unwrap());
    let mut loops: Vec<_> = partition_streams(streams).into_iter().map(EventLoop::new).collect();
    let thread_rate = rate / loops.len() as f64;
    let start_cpu_time = read_cpu_time(server_pid);
    let mut latencies: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (loops.iter_mut())
            .map(|event_loop| {
                scope.spawn(move || drive_connections(event_loop, depth, thread_rate))
            })
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let cpu_time = read_cpu_time(server_pid) - start_cpu_time;
    latencies.sort_unstable();
    let request_count = (latencies.len() * depth) as f64;
    println!(
        "{:.0} requests/s, {:.2} cores, {:.2} us of CPU each, p50 {:.0?}, p99 {:.0?}",
        request_count / DURATION.as_secs_f64(),
        cpu_time.as_secs_f64() / DURATION.as_secs_f64(),
        cpu_time.as_secs_f64() * 1e6 / request_count,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
}
