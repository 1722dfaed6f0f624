//! The progress line on standard error.

use std::fmt::Display;
use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// On a terminal, one line that is rewritten. In a file, a new line every few seconds.
#[derive(Debug)]
pub struct ProgressLine {
    is_terminal: bool,
    next_update: Mutex<Instant>,
}

impl ProgressLine {
    pub fn new() -> Self {
        Self {
            is_terminal: std::io::stderr().is_terminal(),
            next_update: Mutex::new(Instant::now()),
        }
    }

    /// Shows `status`, unless the last one was shown a moment ago.
    pub fn show_status(&self, status: impl Display) {
        let mut next_update = self.next_update.lock();
        if Instant::now() >= *next_update {
            let interval_ms = if self.is_terminal { 200 } else { 4_900 };
            *next_update = Instant::now() + Duration::from_millis(interval_ms);
            self.show_stage(status);
        }
    }

    pub fn show_stage(&self, stage: impl Display) {
        self.write_text(stage, if self.is_terminal { "" } else { "\n" });
    }

    /// Prints a line that stays.
    pub fn print_event(&self, event: impl Display) {
        self.write_text(event, "\n");
    }

    pub fn clear_line(&self) {
        self.write_text("", "");
    }

    fn write_text(&self, text: impl Display, ending: &str) {
        let erase_line = if self.is_terminal { "\r\x1b[K" } else { "" };
        // A closed pipe must not end the run.
        let _ = std::io::stderr().write_all(format!("{erase_line}{text}{ending}").as_bytes());
    }
}
