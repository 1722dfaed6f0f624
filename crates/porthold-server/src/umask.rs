//! The umask that the operator chose. It applies only to Unix sockets: every other file is private.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;
use std::{env, io};

use rustix::fs::Mode;

/// Carries the operator's umask, in octal, to child processes, which inherit the restricted one.
const UMASK_VARIABLE: &str = "PORTHOLD_PARENT_UMASK";

static ORIGINAL_UMASK: OnceLock<u32> = OnceLock::new();

/// Makes new files private to their owner, and records the previous umask.
pub fn restrict_umask() {
    let inherited = rustix::process::umask(Mode::RWXG | Mode::RWXO).bits();
    let passed = env::var(UMASK_VARIABLE).ok().and_then(|text| u32::from_str_radix(&text, 8).ok());
    ORIGINAL_UMASK.get_or_init(|| passed.unwrap_or(inherited));
}

/// Passes the umask from before [`restrict_umask`] to the `porthold` process of `command`.
pub fn pass_original_umask(command: &mut Command) {
    command.envs(ORIGINAL_UMASK.get().map(|umask| (UMASK_VARIABLE, format!("{umask:o}"))));
}

/// Gives the socket `path` the mode that it would have without [`restrict_umask`].
///
/// # Errors
///
/// The error of `chmod`.
pub fn apply_original_umask(path: &Path) -> io::Result<()> {
    let Some(umask) = ORIGINAL_UMASK.get() else { return Ok(()) };
    std::fs::set_permissions(path, Permissions::from_mode(0o777 & !umask))
}
