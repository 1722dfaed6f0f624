//! The `porthold` command.

fn main() {}
