//! Tests of three log nodes through `LogClient`.

#[allow(dead_code)]
mod cluster;
#[allow(dead_code)]
mod history;
mod writing;
