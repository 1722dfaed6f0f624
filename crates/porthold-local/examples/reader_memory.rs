//! Fills a node's cache, attaches many processes that each read all over it, and reports their memory:
//! `reader_memory CLUSTER_FILE NODE PAGE_COUNT PROCESS_COUNT`.

use std::error::Error;
use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::time::Duration;

use porthold_local::{AttachOptions, Lsn, PageId, Position, Reader, Session, Slice};

/// Under half of the pages in a huge page, so that a process touches every one.
const READ_STRIDE: usize = 101;
const BATCH_SLICES: usize = 1024;
const CHILD_VARIABLE: &str = "READER_MEMORY_CHILD";

/// Reads 8 bytes of every `stride`-th page below `page_count`.
fn read_pages(reader: &mut Reader, page_count: u64, stride: usize) -> porthold_local::Result<()> {
    let mut slices = (0..page_count).step_by(stride).map(|page| Slice::new(PageId(page), 0, 8));
    let mut output = [0; 8 * BATCH_SLICES];
    loop {
        let batch = Vec::from_iter(slices.by_ref().take(BATCH_SLICES));
        if batch.is_empty() {
            return Ok(());
        }
        let snapshot = reader.snapshot(&Session::default(), Position::Min(Lsn(0)))?;
        reader.read_batch(snapshot, &batch, &mut output, &mut vec![Lsn(0); batch.len()])?;
    }
}

/// Returns the anonymous memory and the page tables of process `id`, in KiB.
fn measure_memory(id: u32) -> Result<[u64; 2], Box<dyn Error>> {
    let status = std::fs::read_to_string(format!("/proc/{id}/status"))?;
    let parse_field = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        line.and_then(|line| line.split_whitespace().next()?.parse().ok()).ok_or(name)
    };
    Ok([parse_field("RssAnon:")?, parse_field("VmPTE:")?])
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [cluster_file, node_name, page_count, process_count] = &arguments[..] else {
        return Err("usage: reader_memory CLUSTER_FILE NODE PAGE_COUNT PROCESS_COUNT".into());
    };
    let options = AttachOptions { timeout: Duration::from_secs(60), ..AttachOptions::default() };
    let mut reader = Reader::attach(cluster_file, node_name, options)?;
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        read_pages(&mut reader, page_count.parse()?, READ_STRIDE)?;
        println!("{:?}", reader.get_statistics());
        // It stays attached until the parent closes the pipe.
        std::io::stdin().read_to_end(&mut Vec::new())?;
        return Ok(());
    }
    read_pages(&mut reader, page_count.parse()?, 1)?;

    let mut children = Vec::new();
    let mut last_statistics = String::new();
    for _ in 0..process_count.parse()? {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&arguments).env(CHILD_VARIABLE, "1");
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        last_statistics.clear();
        BufReader::new(child.stdout.take().ok_or("no pipe")?).read_line(&mut last_statistics)?;
        children.push(child);
    }
    let sizes: Result<Vec<_>, _> = children.iter().map(|it| measure_memory(it.id())).collect();
    let largest = sizes?.into_iter().max_by_key(|sizes| sizes[0] + sizes[1]);
    let [anonymous_kib, page_table_kib] = largest.unwrap_or_default();
    println!("largest process: anonymous_kib={anonymous_kib} page_table_kib={page_table_kib}");
    print!("last process: {last_statistics}");
    for mut child in children {
        child.wait()?;
    }
    Ok(())
}
