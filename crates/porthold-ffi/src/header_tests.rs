//! Keeps `include/porthold.h` equal to what the source generates.

use std::path::Path;

#[test]
fn header_matches_the_source() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(crate_directory.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_src(crate_directory.join("src/lib.rs"));
    let mut expected = Vec::new();
    builder.with_config(config).generate().unwrap().write(&mut expected);
    let path = crate_directory.join("../../include/porthold.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    assert!(
        std::fs::read(&path).unwrap() == expected,
        "include/porthold.h is stale; run `UPDATE_HEADER=1 cargo test -p porthold-ffi`"
    );
}
