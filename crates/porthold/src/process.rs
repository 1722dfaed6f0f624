//! Process-wide settings, and the exit status.

use std::backtrace::Backtrace;
use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use anyhow::Result;
use porthold_cluster::Error;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::log_queue::{LogQueue, flush_lines};

const BAD_INPUT_STATUS: u8 = 2;
/// Enough to encode filler and backup data at the rate of a loopback connection.
const MAX_COMMAND_THREADS: usize = 4;
/// Each takes 8 bytes of the kernel's memory.
const MAX_RESERVED_DESCRIPTORS: u64 = 16_384;

/// Makes new files private to their owner, raises the open-file limit, and grows the descriptor
/// table. Call it before starting any thread.
pub fn configure_process() {
    porthold_server::restrict_umask();
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, a node budgets its descriptors from the soft limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // Once threads share the table, each doubling blocks an `accept` for an RCU grace period, and so
    // stalls a worker while its clients connect. See `journal/design/cold-start-memory.md`.
    let descriptor_count = maximum.unwrap_or(u64::MAX).min(MAX_RESERVED_DESCRIPTORS);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), descriptor_count as i32 - 1);
}

/// Sends `tracing` events to standard error, filtered by `PORTHOLD_LOG`, and makes a panic on any
/// thread end the process: a node with a broken invariant must not keep serving.
pub fn configure_server() {
    let filter = EnvFilter::try_from_env("PORTHOLD_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(|| LogQueue)
        // The fallback prints to standard error, and so would panic on a full disk.
        .log_internal_errors(false)
        .init();
    std::panic::set_hook(Box::new(move |panic| {
        let thread = std::thread::current();
        let name = thread.name().unwrap_or("<unnamed>");
        let report = format!("thread '{name}' {panic}\n{}\n", Backtrace::capture());
        let _ = LogQueue.write_all(report.as_bytes());
        flush_lines();
        std::process::abort();
    }));
}

/// Returns the number of CPUs that the affinity mask and the cgroup quota allow.
pub fn count_cpus() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `command` on the calling thread, inside a small runtime.
pub fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(count_cpus().min(MAX_COMMAND_THREADS)).enable_all();
    porthold_core::build_runtime(&mut builder)?.block_on(command)
}

/// Installs handlers for `SIGINT` and `SIGTERM`, and returns a future that resolves on either.
pub fn listen_for_termination() -> Result<impl Future<Output = ()>> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
        }
    })
}

/// Returns the error of a bad argument, which gives exit status 2.
pub fn refuse(message: impl Into<String>) -> anyhow::Error {
    Error::Invalid(message.into()).into()
}

/// Prints `error` and returns the exit status: 2 for bad input, and otherwise 1.
pub fn report_error(error: anyhow::Error) -> ExitCode {
    // The conversion drops the `ERR` prefix, which belongs to the client protocol.
    let error = error
        .downcast::<porthold_core::Error>()
        .map_or_else(|error| error, |core| Error::from(core).into());
    eprintln!("error: {error:#}");
    match error.downcast_ref() {
        Some(Error::Invalid(_)) => BAD_INPUT_STATUS.into(),
        _ => ExitCode::FAILURE,
    }
}
