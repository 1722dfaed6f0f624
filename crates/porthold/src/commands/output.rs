//! Tables, progress bars and standard output.

use std::fmt::Display;
use std::io::{self, Write};

use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressStyle};

/// Prints one line. Unlike `println!`, it does not panic if the reader has closed the pipe.
pub fn print_line(text: impl Display) {
    let _ = writeln!(io::stdout(), "{text}");
}

/// Returns a table without borders.
pub fn create_table(header: &[&str]) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table
}

/// Returns a progress bar, which draws only if standard error is a terminal.
pub fn create_progress_bar(label: &'static str) -> ProgressBar {
    let template = "{prefix} {wide_bar} {percent}%, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_prefix(label)
}

/// Formats a value, or `-` if it is unknown.
pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
