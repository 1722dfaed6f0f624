//! Names the shared library's ABI version. The `Makefile` installs it under that name.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libporthold.so.0");
    // Its handler of `SIGBUS` must outlive `dlclose`.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    println!("cargo::rerun-if-changed=build.rs");
}
