//! A trace file: the user's own traffic as CSV.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use porthold_config::NodeConfig;
use rustc_hash::FxHashMap;

use crate::load::Share;
use crate::request::{Item, QueryClass, Request, RequestKind, RequestSource, Target};

const COLUMNS: [&str; 5] = ["time_us", "session", "node", "op", "pages"];
/// Bounds the memory of one request.
const MAX_PAGES_PER_ROW: u64 = 1 << 24;
/// Seven days. A larger value is a timestamp, not a time since the start.
const MAX_TIME_US: u64 = 7 * 24 * 3600 * 1_000_000;

#[derive(Debug, PartialEq)]
struct Row {
    time_us: u64,
    session_index: u32,
    kind: RequestKind,
    /// The row's items end here in `Trace::items`, and start at the end of the previous row's.
    items_end: usize,
}

/// A parsed and validated trace.
#[derive(Debug, Default, PartialEq)]
pub struct Trace {
    rows: Vec<Row>,
    items: Vec<Item>,
    /// The number of commands that each session sends.
    session_loads: Vec<u64>,
    /// The number of commands that start in each second.
    second_loads: Vec<u64>,
}

impl Trace {
    pub fn load(path: &Path, computes: &[NodeConfig], page_count: u64) -> Result<Self> {
        let names: Vec<_> = computes.iter().map(|compute| compute.name.as_str()).collect();
        std::fs::read(path)
            .map_err(Into::into)
            .and_then(|input| Self::parse(&input, &names, page_count))
            .with_context(|| format!("trace {}", path.display()))
    }

    pub fn parse(input: &[u8], compute_names: &[&str], page_count: u64) -> Result<Self> {
        // Column names contain none of these, so the first one in the header is the delimiter.
        let header = input
            .split(|&byte| byte == b'\n')
            .find(|line| !line.trim_ascii().is_empty() && !line.starts_with(b"#"));
        let delimiter = header.into_iter().flatten().find(|byte| b",;\t".contains(byte));
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(delimiter.copied().unwrap_or(b','))
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All)
            .from_reader(input);
        let mut parser = Parser { compute_names, page_count, ..Parser::default() };
        let mut record = csv::StringRecord::new();
        while reader.read_record(&mut record)? {
            if record.iter().any(|field| !field.is_empty()) && !is_comment(&record[0]) {
                parser.parse_record(&record).with_context(|| describe_position(input, &record))?;
            }
        }
        ensure!(!parser.trace.rows.is_empty(), "the file has no rows");
        Ok(parser.trace)
    }

    /// Returns a time just past the last row. If any row is measured, that is at least a second
    /// after `warmup`, since rates over a shorter time mean nothing.
    pub fn compute_end_us(&self, warmup: Duration) -> u64 {
        let end_us = self.rows.last().map_or(0, |row| row.time_us + 1);
        let warmup_us = warmup.as_micros() as u64;
        if end_us > warmup_us { end_us.max(warmup_us + 1_000_000) } else { end_us }
    }

    /// Returns the highest number of commands that start in one second.
    pub fn find_peak_rate(&self) -> u64 {
        self.second_loads.iter().copied().max().unwrap_or(0)
    }

    pub fn count_sessions(&self) -> usize {
        self.session_loads.len()
    }

    /// Divides the sessions of `share` into `partition_count` request sources of similar load.
    pub fn split_sessions(
        self: &Arc<Self>,
        share: Share,
        partition_count: usize,
    ) -> Vec<RequestSource> {
        let sessions = self.session_loads.iter().copied().enumerate();
        let mut sessions: Vec<_> = sessions.skip(share.index).step_by(share.count).collect();
        sessions.sort_by_key(|&(_, load)| std::cmp::Reverse(load));
        // Each partition's load and session count, and each session's partition and index in it.
        let mut partitions = vec![(0, 0); partition_count];
        let mut assignments = vec![(usize::MAX, 0); self.count_sessions()];
        for (session_index, load) in sessions {
            let index = (0..partition_count).min_by_key(|&index| partitions[index]).unwrap_or(0);
            assignments[session_index] = (index, partitions[index].1);
            partitions[index] = (partitions[index].0 + load, partitions[index].1 + 1);
        }
        let assignments: Arc<[_]> = assignments.into();
        let create_source = |partition_index| {
            let (trace, assignments) = (self.clone(), assignments.clone());
            Box::new((0..self.rows.len()).filter_map(move |row_index| {
                let row = &trace.rows[row_index];
                let (owner_index, session_index) = assignments[row.session_index as usize];
                (owner_index == partition_index).then(|| {
                    let start = trace.rows[..row_index].last().map_or(0, |row| row.items_end);
                    let items = trace.items[start..row.items_end].into();
                    Request { scheduled_us: row.time_us, session_index, kind: row.kind, items }
                })
            })) as RequestSource
        };
        (0..partition_count).map(create_source).collect()
    }
}

#[derive(Default)]
struct Parser<'a> {
    compute_names: &'a [&'a str],
    page_count: u64,
    /// The position in a record of each of `COLUMNS`, and the header's field count.
    header: Option<([usize; 5], usize)>,
    session_indexes: FxHashMap<String, u32>,
    trace: Trace,
}

impl Parser<'_> {
    fn parse_record(&mut self, record: &csv::StringRecord) -> Result<()> {
        let Some((column_indexes, field_count)) = self.header else {
            self.header = Some((parse_header(record)?, record.len()));
            return Ok(());
        };
        if let Some(field) = record.iter().skip(field_count).find(|field| !field.is_empty()) {
            bail!("field {field:?} has no column; separate pages with spaces, not commas");
        }
        let fields = column_indexes.map(|index| record.get(index).unwrap_or_default());
        if let Some(index) = fields.iter().position(|field| field.is_empty()) {
            bail!("{} is empty", COLUMNS[index]);
        }
        let [time, session, node, operation, pages] = fields;

        // Scripts and spreadsheets write whole numbers as `1200.0` or `1.2E+03`.
        let time_us =
            (time.parse().ok().filter(|time_us: &f64| *time_us >= 0.0 && time_us.fract() == 0.0))
                .with_context(|| format!("time_us {time:?} is not a whole number"))?
                as u64;
        ensure!(time_us <= MAX_TIME_US, "time_us {time_us} is over 7 days; times start from 0");
        let previous_us = self.trace.rows.last().map_or(0, |row| row.time_us);
        ensure!(time_us >= previous_us, "time_us {time_us} follows {previous_us}; sort by time");
        let target = self.parse_node(node)?;
        let kind = if operation.eq_ignore_ascii_case("query") {
            RequestKind::Query { class: QueryClass::Regular, target }
        } else if operation.eq_ignore_ascii_case("commit") {
            ensure!(target == Target::Writer, "a commit goes to node primary, not {node:?}");
            RequestKind::Commit
        } else {
            bail!("op {operation:?} is neither query nor commit");
        };
        let step_count = self.parse_steps(pages, kind)?;

        let trace = &mut self.trace;
        let session_index = self.session_indexes.get(session).copied().unwrap_or_else(|| {
            let index = trace.session_loads.len() as u32;
            trace.session_loads.push(0);
            self.session_indexes.insert(session.into(), index);
            index
        });
        trace.session_loads[session_index as usize] += step_count;
        let second = (time_us / 1_000_000) as usize;
        trace.second_loads.resize(second + 1, 0);
        trace.second_loads[second] += step_count;
        trace.rows.push(Row { time_us, session_index, kind, items_end: trace.items.len() });
        Ok(())
    }

    fn parse_node(&self, node: &str) -> Result<Target> {
        if node.eq_ignore_ascii_case("primary") {
            return Ok(Target::Writer);
        }
        let index = self.compute_names.iter().position(|name| name.eq_ignore_ascii_case(node));
        index.map(|index| Target::Compute(index as u16)).with_context(|| {
            format!("node {node:?} is not one of {}", self.compute_names.join(", "))
        })
    }

    /// Appends the items of a `pages` field and returns its number of steps.
    fn parse_steps(&mut self, text: &str, kind: RequestKind) -> Result<u64> {
        let (mut step_count, mut row_page_count, mut wait_us) = (0, 0, 0);
        for step in text.split(';').map(str::trim).filter(|step| !step.is_empty()) {
            if let Some(wait) = step.strip_prefix('+') {
                ensure!(kind != RequestKind::Commit, "a commit cannot contain the wait {step:?}");
                wait_us = parse_digits(wait.trim())
                    .with_context(|| {
                        format!("the wait {step:?} is not a whole number of milliseconds")
                    })?
                    .saturating_mul(1000)
                    .saturating_add(wait_us);
                ensure!(wait_us <= MAX_TIME_US, "the wait {step:?} is over 7 days");
                continue;
            }
            if step_count > 0 || wait_us > 0 {
                self.trace.items.push(Item::EndStep { wait_us: std::mem::take(&mut wait_us) });
            }
            step_count += 1;
            for range in step.split_whitespace() {
                let (first, last) = self.parse_range(range)?;
                row_page_count += last - first + 1;
                ensure!(
                    row_page_count <= MAX_PAGES_PER_ROW,
                    "{range:?} takes the row past {MAX_PAGES_PER_ROW} pages"
                );
                self.trace.items.push(Item::Pages { first, count: (last - first + 1) as u32 });
            }
        }
        ensure!(step_count > 0, "pages {text:?} names no page");
        Ok(step_count)
    }

    fn parse_range(&self, text: &str) -> Result<(u64, u64)> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let (Some(first), Some(last)) = (parse_digits(first), parse_digits(last)) else {
            bail!("{text:?} is not a page number or a range such as 10-17");
        };
        ensure!(first <= last, "the range {text:?} ends before it starts");
        ensure!(last < self.page_count, "page {last} is not below page_count {}", self.page_count);
        Ok((first, last))
    }
}

/// A spreadsheet's error value starts with `#` too, and must not hide its row.
fn is_comment(first_field: &str) -> bool {
    const ERROR_VALUES: [&str; 7] =
        ["#N/A", "#VALUE!", "#REF!", "#DIV/0!", "#NUM!", "#NAME?", "#NULL!"];
    first_field.starts_with('#') && !ERROR_VALUES.contains(&first_field)
}

/// The reader's own line numbers are those of the line endings that it skips before a record.
fn describe_position(input: &[u8], record: &csv::StringRecord) -> String {
    let start = record.position().map_or(0, |position| position.byte() as usize);
    let skipped_count = input[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
    let newline_count =
        input[..start + skipped_count].iter().filter(|&&byte| byte == b'\n').count();
    format!("line {}", newline_count + 1)
}

fn parse_header(record: &csv::StringRecord) -> Result<[usize; 5]> {
    let mut column_indexes = [0; 5];
    for (column_index, name) in column_indexes.iter_mut().zip(COLUMNS) {
        let mut matches =
            record.iter().enumerate().filter(|(_, field)| field.eq_ignore_ascii_case(name));
        *column_index = matches.next().map(|(index, _)| index).with_context(|| {
            let (actual, expected) = (Vec::from_iter(record).join(","), COLUMNS.join(","));
            format!("the header {actual:?} has no column {name}; expected {expected:?}")
        })?;
        ensure!(matches.next().is_none(), "the header has two columns named {name}");
    }
    Ok(column_indexes)
}

/// Unlike `str::parse`, rejects a leading `+`, which means a wait in this format.
fn parse_digits(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

#[cfg(test)]
#[path = "trace_tests.rs"]
mod tests;
