//! Child processes that answer each line of input with one line of numbers.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use rusqlite::Connection;

const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// Children that run this program with the same arguments. Dropping the group ends them.
pub struct ProcessGroup {
    children: Vec<(Child, BufReader<ChildStdout>)>,
}

impl ProcessGroup {
    /// Returns once every child has called [`serve_requests`].
    pub fn spawn(arguments: &[&str], process_count: u32) -> Result<Self> {
        let mut group = Self { children: Vec::new() };
        for _ in 0..process_count {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = command.spawn()?;
            let output = BufReader::new(child.stdout.take().expect("it is piped"));
            group.children.push((child, output));
        }
        group.receive_replies()?;
        Ok(group)
    }

    pub fn send_request(&mut self, request: &[i64]) -> Result<()> {
        let line = format_line(request);
        for (child, _) in &mut self.children {
            child.stdin.as_mut().expect("it is piped").write_all(line.as_bytes())?;
        }
        Ok(())
    }

    /// Returns each child's reply.
    pub fn receive_replies(&mut self) -> Result<Vec<Vec<i64>>> {
        let mut replies = Vec::new();
        for (child, output) in &mut self.children {
            let mut line = String::new();
            output.read_line(&mut line)?;
            ensure!(line.ends_with('\n'), "the worker with pid={} failed", child.id());
            replies.push(parse_line(&line)?);
        }
        Ok(replies)
    }

    pub fn call(&mut self, request: &[i64]) -> Result<Vec<Vec<i64>>> {
        self.send_request(request)?;
        self.receive_replies()
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        for (child, _) in &mut self.children {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// Runs in a child, until the parent closes its standard input.
pub fn serve_requests(mut handle_request: impl FnMut(&[i64]) -> Result<Vec<i64>>) -> Result<()> {
    println!();
    for line in std::io::stdin().lines() {
        let reply = handle_request(&parse_line(&line?)?).map_err(|error| {
            error.context(format!("last VFS error: {:?}", porthold_sqlite::get_last_error()))
        })?;
        print!("{}", format_line(&reply));
    }
    Ok(())
}

/// Opens a Porthold URI, or the path of a local file with its fastest durable settings.
pub fn open_connection(location: &str) -> Result<Connection> {
    let connection = Connection::open(location)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    if !location.starts_with("file:") {
        connection.execute_batch(
            "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; PRAGMA mmap_size=2000000000",
        )?;
    }
    Ok(connection)
}

fn format_line(numbers: &[i64]) -> String {
    numbers.iter().map(i64::to_string).collect::<Vec<_>>().join(" ") + "\n"
}

fn parse_line(line: &str) -> Result<Vec<i64>> {
    Ok(line.split_ascii_whitespace().map(str::parse).collect::<Result<_, _>>()?)
}
