//! The parameters of a database URI.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use porthold_core::Lsn;
use porthold_embed::{OpenMode, Position};

use crate::error::{VfsError, VfsResult};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Marks the parameters that a handle's URI has from the handle's own, so that appended ones are not repeats.
const INHERITED_PREFIX: &str = "handle_";
pub(crate) const ATTACH_REMEDY: &str = "open this database as main and attach the local files, \
    or attach a read-only snapshot of it with lsn=TOKEN";

/// What names the compute of a connection.
pub(crate) enum Location {
    /// A directory of `porthold up`, or a cluster file.
    Path(PathBuf),
    /// A compute node on this machine, of the cluster at such a path.
    Node { path: PathBuf, node_name: String },
    /// The admin address of any node, as `host:port`.
    Address(String),
    /// A [`Database`](crate::Database) of this process.
    Handle(u64),
}

/// The parameters that apply to one connection.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionOptions {
    /// Where each read transaction starts.
    pub position: Position,
    /// Whether the URI has no `consistency`. A read then includes every acknowledged commit with
    /// `has_primary_role` through a node, and in the process of an embedded primary.
    pub follows_primary: bool,
    /// Whether the URI has `role=primary`, or names such a handle. `mode=ro` does not change it.
    pub has_primary_role: bool,
    /// Bounds each wait for the cluster.
    pub timeout: Duration,
    pub is_read_only: bool,
    /// Gives autocommit writes the timing of a local file, where a result can precede its commit.
    /// It is off because a driver that ignores the error of a reset would lose the last write in
    /// silence. Turn it on for an ORM that needs it (journal/design/sqlite-commit-timing.md).
    pub allows_autocommit_returning: bool,
    /// Lets a connection that cannot write the database write local files with `porthold_export`.
    pub allows_export: bool,
}

impl ConnectionOptions {
    /// Returns the URI parameters that give a connection to a handle these options, each after a `&`.
    pub fn format_parameters(&self) -> String {
        let Self {
            position,
            timeout,
            is_read_only,
            allows_autocommit_returning,
            allows_export,
            ..
        } = *self;
        let mut text = format!("&{INHERITED_PREFIX}timeout_ms={}", timeout.as_millis());
        if let Position::At(lsn) = position {
            text += &format!("&{INHERITED_PREFIX}lsn={lsn}");
        }
        let flags = [
            (matches!(position, Position::Latest), "consistency=latest"),
            (!self.follows_primary && matches!(position, Position::Min(_)), "consistency=session"),
            (!self.has_primary_role, "role=replica"),
            (self.has_primary_role && is_read_only, "mode=ro"),
            (allows_autocommit_returning, "autocommit_returning=1"),
            (allows_export, "allow_export=1"),
        ];
        for (_, parameter) in flags.into_iter().filter(|&(is_set, _)| is_set) {
            text += &format!("&{INHERITED_PREFIX}{parameter}");
        }
        text
    }
}

pub(crate) struct UriOptions {
    pub location: Location,
    pub credentials_directory: Option<PathBuf>,
    /// Whether the token in `credentials_directory` must be sent over TLS.
    pub uses_tls: bool,
    /// The role to take in the cluster.
    pub mode: OpenMode,
    pub cache_size: Option<ByteSize>,
    pub connection: ConnectionOptions,
}

impl UriOptions {
    pub fn parse(parameters: &[(String, String)]) -> VfsResult<Self> {
        let refuse = |text: &str| Err(VfsError::Refused(text.into()));
        let (mut locations, mut cache_size, mut lsn) = (Vec::new(), None, None);
        let (mut is_primary, mut takes_over) = (None, false);
        let (mut credentials_directory, mut uses_tls) = (None, None);
        let mut node_name = None;
        let mut connection = ConnectionOptions {
            position: Position::Min(Lsn(0)),
            follows_primary: true,
            has_primary_role: false,
            timeout: DEFAULT_TIMEOUT,
            is_read_only: false,
            allows_autocommit_returning: false,
            allows_export: false,
        };
        let has_handle = parameters.iter().any(|(key, _)| key == "handle");
        for (index, (key, value)) in parameters.iter().enumerate() {
            // By convention these are the driver's. Go's repeat `_pragma`.
            if key.starts_with('_') {
                continue;
            }
            if parameters[..index].iter().any(|(earlier_key, _)| earlier_key == key) {
                return refuse(&format!("the URI parameter {key} is repeated"));
            }
            let parameter = Parameter { key, value };
            match key.strip_prefix(INHERITED_PREFIX).filter(|_| has_handle).unwrap_or(key) {
                "dir" | "cluster" => locations.push(Location::Path(value.into())),
                "address" => locations.push(Location::Address(value.clone())),
                "node" => node_name = Some(value.clone()),
                "credentials" => credentials_directory = Some(value.into()),
                "tls" => uses_tls = Some(parameter.parse_flag()?),
                "handle" => locations.push(Location::Handle(parameter.parse_value("a number")?)),
                "role" => {
                    is_primary =
                        Some(parameter.select_value([("primary", true), ("replica", false)])?);
                }
                "takeover" => takes_over = parameter.parse_flag()?,
                // The JDBC driver takes `cache_size`, the name in 0.4.0, for its pragma.
                "compute_cache_size" | "cache_size" if cache_size.is_some() => {
                    return refuse(
                        "the URI parameter compute_cache_size is repeated as cache_size",
                    );
                }
                "compute_cache_size" | "cache_size" => {
                    let size = porthold_config::parse_size(parameter.value);
                    cache_size = Some(
                        size.map_err(|_| parameter.create_error("a size such as 4GiB or 48GB"))?,
                    );
                }
                "lsn" => lsn = Some(Lsn(parameter.parse_value("an LSN")?)),
                "consistency" => {
                    connection.follows_primary = false;
                    connection.position = parameter.select_value([
                        ("session", Position::Min(Lsn(0))),
                        ("latest", Position::Latest),
                    ])?;
                }
                "timeout_ms" => {
                    let timeout_ms: std::num::NonZeroU32 =
                        parameter.parse_value("a positive number")?;
                    connection.timeout = Duration::from_millis(timeout_ms.get().into());
                }
                "autocommit_returning" => {
                    connection.allows_autocommit_returning = parameter.parse_flag()?;
                }
                "allow_attach" => {
                    return refuse(&format!(
                        "the URI parameter {key}={value} is not supported; remove it, and {ATTACH_REMEDY}"
                    ));
                }
                "allow_export" => connection.allows_export = parameter.parse_flag()?,
                // SQLite would skip the lock calls that begin and end a snapshot.
                "nolock" | "immutable" if parameter.parse_flag()? => {
                    return refuse(&format!("{key}={value} is not supported"));
                }
                // SQLite's own parameters.
                "vfs" | "mode" | "cache" | "psow" | "nolock" | "immutable" => {}
                _ => return refuse(&format!("the URI parameter {key}={value} is unknown")),
            }
        }
        let Ok([location]) = <[Location; 1]>::try_from(locations) else {
            return refuse(
                "the URI must have exactly one of the parameters dir, cluster and address",
            );
        };
        let location = match (location, node_name) {
            (location, None) => location,
            (Location::Path(_), Some(_)) if takes_over || cache_size.is_some() => {
                return refuse(
                    "takeover and compute_cache_size are for an embedded compute, not for node",
                );
            }
            (Location::Path(path), Some(node_name)) => Location::Node { path, node_name },
            (_, Some(_)) => return refuse("node requires dir or cluster"),
        };
        if credentials_directory.is_some() && !matches!(location, Location::Address(_)) {
            return refuse("credentials requires address");
        }
        // Without credentials, `address` uses no TLS, and a cluster file decides for itself.
        let is_plain_address = matches!(location, Location::Address(_)) && uses_tls == Some(false);
        if uses_tls.is_some() && credentials_directory.is_none() && !is_plain_address {
            return refuse("tls requires credentials");
        }
        let mode = match (is_primary, takes_over) {
            (Some(true), _) if lsn.is_some() => return refuse("lsn requires role=replica"),
            (_, true) if is_primary != Some(true) => {
                return refuse("takeover=1 requires role=primary");
            }
            // A handle has its role already.
            _ if matches!(location, Location::Handle(_)) => OpenMode::Replica,
            (Some(true), false) => OpenMode::Primary,
            (_, true) => OpenMode::TakeOver,
            (_, false) => OpenMode::Replica,
        };
        let get_value = |key: &str| {
            parameters.iter().find(|(other, _)| other == key).map(|(_, value)| value.as_str())
        };
        // The connection would read at the handle's LSN.
        if lsn.is_some() && get_value("lsn").is_none() && get_value("consistency") == Some("latest")
        {
            return refuse("consistency=latest cannot replace the lsn of a Database");
        }
        connection.has_primary_role = is_primary.unwrap_or(matches!(location, Location::Handle(_)))
            && get_value(&format!("{INHERITED_PREFIX}role")) != Some("replica");
        connection.is_read_only = !connection.has_primary_role
            || lsn.is_some()
            || get_value(&format!("{INHERITED_PREFIX}mode")) == Some("ro");
        connection.position = lsn.map_or(connection.position, Position::At);
        let uses_tls = uses_tls.unwrap_or(true);
        Ok(Self { location, credentials_directory, uses_tls, mode, cache_size, connection })
    }
}

struct Parameter<'a> {
    key: &'a str,
    value: &'a str,
}

impl Parameter<'_> {
    fn create_error(&self, expected: &str) -> VfsError {
        VfsError::Refused(format!("{}={} is not {expected}", self.key, self.value))
    }

    fn parse_value<T: FromStr>(&self, expected: &str) -> VfsResult<T> {
        self.value.parse().map_err(|_| self.create_error(expected))
    }

    fn select_value<T: Copy, const N: usize>(&self, choices: [(&str, T); N]) -> VfsResult<T> {
        let choice = choices.iter().find(|(name, _)| *name == self.value);
        choice.map(|&(_, value)| value).ok_or_else(|| {
            self.create_error(&format!("one of {}", choices.map(|(name, _)| name).join(", ")))
        })
    }

    fn parse_flag(&self) -> VfsResult<bool> {
        self.select_value([("1", true), ("true", true), ("0", false), ("false", false)])
    }
}
