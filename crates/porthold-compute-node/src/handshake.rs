//! The Redis commands that stock clients send to set up and probe a connection.

use std::fmt::Write;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::metrics::Registry;
use porthold_core::{Error, PAGE_SIZE, Result};
use porthold_net::{Access, ConnectionPermit, Grant, IsolationCause};
use porthold_protocol::resp::{Arguments, Protocol, RespBuffer};

use crate::arguments::{Keyword, TypedArguments, quote_argument, reject_argument};
use crate::port::PortState;
use crate::slow_log::THRESHOLD_SETTING;

/// The Redis version whose handshake this port follows. Some clients parse it from `INFO`.
const REDIS_VERSION: &str = "7.2.0";
const VERSION: &str = env!("CARGO_PKG_VERSION");

/// What a connection has negotiated.
#[derive(Debug)]
pub(crate) struct Handshake {
    id: u64,
    protocol: Protocol,
    /// `None` until the client authenticates.
    access: Option<Access>,
    grant: Grant,
}

impl Handshake {
    pub(crate) fn new(permit: &ConnectionPermit, port: &PortState) -> Self {
        Self {
            id: permit.get_id(),
            protocol: Protocol::Resp2,
            access: port.credentials.authenticate(None),
            grant: permit.get_grant().clone(),
        }
    }

    pub(crate) fn grant_access(&mut self, access: Access) {
        self.access = Some(access);
    }

    pub(crate) fn get_access(&self) -> Option<Access> {
        self.access
    }

    fn authenticate_token(&self, token: &[u8], port: &PortState) -> Result<Access> {
        let access = port.credentials.authenticate_connection(Some(token), &self.grant);
        access.ok_or_else(|| Error::Unauthorized("the token is wrong".into()))
    }

    #[inline]
    pub(crate) fn require_access(&self, required: Access) -> Result<()> {
        match self.access {
            Some(access) if access >= required => Ok(()),
            Some(_) => Err(Error::Unauthorized("the command requires the read-write token".into())),
            None => {
                Err(Error::Unauthorized("Authentication required: send AUTH with a token".into()))
            }
        }
    }

    /// Executes the command `name`, or fails as an unknown command. A failure changes nothing.
    pub(crate) fn execute(
        &mut self,
        name: &[u8],
        mut arguments: Arguments<'_>,
        port: &PortState,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        match Keyword::new(name).as_bytes() {
            b"HELLO" => self.execute_hello(arguments, port, output)?,
            b"AUTH" => {
                // The user name of the two-argument form is ignored.
                let first = arguments.take_bytes("token")?;
                let token = arguments.next().unwrap_or(first);
                if arguments.len() > 0 {
                    // The message names no argument, since any of them may be a secret.
                    return Err(Error::Invalid("wrong number of arguments for AUTH".into()));
                }
                self.access = Some(self.authenticate_token(token, port)?);
                output.put_ok();
            }
            b"PING" => {
                let message = arguments.next();
                arguments.expect_end()?;
                // As in Redis, so that a script can wait for PONG before it reads.
                port.compute.check_ready()?;
                let health = port.check_health();
                if health.is_stopping {
                    return Err(Error::Unavailable("the node is shutting down".into()));
                } else if let Some(cause) = health.isolation {
                    return Err(Error::Unavailable(format!("the node is {cause}")));
                }
                match message {
                    Some(message) => output.put_bulk(message),
                    None => output.put_line(b'+', "PONG"),
                }
            }
            // `redis-cli --pipe` ends its input with it.
            b"ECHO" => {
                let message = arguments.take_bytes("message")?;
                arguments.expect_end()?;
                output.put_bulk(message);
            }
            b"INFO" => output.put_bulk(format_info(arguments, port).as_bytes()),
            b"CLUSTER.NODES" => {
                arguments.expect_end()?;
                put_computes(port, output);
            }
            b"SELECT" => match arguments.take_u64("database")? {
                0 => output.put_ok(),
                index => return Err(Error::Invalid(format!("database={index} is not 0"))),
            },
            b"CLIENT" => {
                let subcommand = arguments.take_bytes("subcommand")?;
                match Keyword::new(subcommand).as_bytes() {
                    b"SETINFO" | b"SETNAME" => output.put_ok(),
                    // Unlike `AUTH`, it keeps the access, so it need not wait for running commands.
                    b"RENEW" => {
                        self.authenticate_token(arguments.take_bytes("token")?, port)?;
                        output.put_ok();
                    }
                    b"ID" => output.put_integer(self.id),
                    _ => {
                        return Err(reject_argument(
                            "subcommand",
                            subcommand,
                            "SETINFO, SETNAME, RENEW or ID",
                        ));
                    }
                }
            }
            b"CONFIG" => self.execute_config(arguments, port, output)?,
            _ => return Err(Error::Invalid(format!("unknown command {}", quote_argument(name)))),
        }
        Ok(())
    }

    fn execute_hello(
        &mut self,
        mut arguments: Arguments<'_>,
        port: &PortState,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let protocol = match arguments.next() {
            None => self.protocol,
            Some(b"2") => Protocol::Resp2,
            Some(b"3") => Protocol::Resp3,
            Some(version) => {
                // Clients look for this kind to fall back to an older version.
                let version = quote_argument(version);
                output.put_line(b'-', &format!("NOPROTO version={version} is not 2 or 3"));
                return Ok(());
            }
        };
        let mut access = self.access;
        while let Some(option) = arguments.next() {
            match Keyword::new(option).as_bytes() {
                b"AUTH" => {
                    arguments.take_bytes("user")?;
                    access = Some(self.authenticate_token(arguments.take_bytes("token")?, port)?);
                }
                b"SETNAME" => _ = arguments.take_bytes("name")?,
                _ => {
                    return Err(Error::Invalid(
                        "HELLO takes only the options AUTH and SETNAME".into(),
                    ));
                }
            }
        }
        self.access = access;
        self.require_access(Access::ReadOnly)?;
        self.protocol = protocol;

        let role = get_redis_role(port.check_health().is_primary, "replica");
        let texts =
            [("server", "porthold"), ("version", VERSION), ("mode", "standalone"), ("role", role)];
        let integers = [("proto", protocol as u64), ("id", self.id)];
        output.put_map_header(texts.len() + integers.len() + 1, protocol);
        for (key, value) in texts {
            output.put_bulk(key.as_bytes());
            output.put_bulk(value.as_bytes());
        }
        for (key, value) in integers {
            output.put_bulk(key.as_bytes());
            output.put_integer(value);
        }
        output.put_bulk(b"modules");
        output.put_array_header(0);
        Ok(())
    }

    /// Has the slow log's threshold, and the two settings without which `redis-benchmark` warns.
    fn execute_config(
        &self,
        mut arguments: Arguments<'_>,
        port: &PortState,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let subcommand = arguments.take_bytes("subcommand")?;
        if subcommand.eq_ignore_ascii_case(b"SET") {
            self.require_access(Access::ReadWrite)?;
            let name = arguments.take_bytes("setting")?;
            if !name.eq_ignore_ascii_case(THRESHOLD_SETTING.as_bytes()) {
                return Err(reject_argument("setting", name, THRESHOLD_SETTING));
            }
            let threshold_us = arguments.take_parsed("microseconds", "an integer", str::parse)?;
            arguments.expect_end()?;
            port.slow_log.threshold_us.store(threshold_us, Relaxed);
            output.put_ok();
            return Ok(());
        }
        if !subcommand.eq_ignore_ascii_case(b"GET") {
            return Err(reject_argument("subcommand", subcommand, "GET or SET"));
        }
        let threshold_us = port.slow_log.threshold_us.load(Relaxed).to_string();
        let mut settings =
            vec![("save", ""), ("appendonly", "yes"), (THRESHOLD_SETTING, &threshold_us)];
        settings.retain(|(key, _)| {
            arguments.clone().any(|name| name.eq_ignore_ascii_case(key.as_bytes()))
        });
        output.put_map_header(settings.len(), self.protocol);
        for (key, value) in settings {
            output.put_bulk(key.as_bytes());
            output.put_bulk(value.as_bytes());
        }
        Ok(())
    }
}

/// Lists the cluster's computes. The primary is the log's writer as this compute last heard. It is
/// listed at the address of its claim, which may be newer than this compute's cluster file.
fn put_computes(port: &PortState, output: &mut Vec<u8>) {
    let status = port.compute.get_status().log;
    let writer = status.writer.clone().unwrap_or_default();
    let computes = port.list_computes();
    let mut members = Vec::from_iter(computes.iter().map(|node| (&node.name, &node.address)));
    if let Some(address) = status.get_primary_address() {
        match members.iter_mut().find(|(name, _)| **name == writer.name) {
            Some((_, listed_address)) => *listed_address = address,
            None => members.push((&writer.name, address)),
        }
    }
    output.put_array_header(members.len());
    for (name, address) in members {
        let role = if *name == writer.name { "primary" } else { "replica" };
        output.put_array_header(3);
        for text in [name, address, role] {
            output.put_bulk(text.as_bytes());
        }
    }
}

/// Redis has one name for a primary, but calls a replica differently in `HELLO` and `INFO`.
fn get_redis_role(is_primary: bool, replica_name: &str) -> &str {
    if is_primary { "master" } else { replica_name }
}

/// Returns the sections that `names` select, or all of them.
fn format_info(names: Arguments<'_>, port: &PortState) -> String {
    let (status, config) = (port.compute.get_status(), port.compute.config());
    let has_name =
        |expected: &str| names.clone().any(|name| name.eq_ignore_ascii_case(expected.as_bytes()));
    let selects_all =
        names.len() == 0 || ["all", "default", "everything"].into_iter().any(has_name);
    let mut text = String::new();
    let mut add_section = |section: &str, fields: &[(&str, &dyn std::fmt::Display)]| {
        if selects_all || has_name(section) {
            let _ = write!(text, "# {section}\r\n");
            for (key, value) in fields {
                let _ = write!(text, "{key}:{value}\r\n");
            }
            text.push_str("\r\n");
        }
    };
    add_section(
        "Server",
        &[
            ("redis_version", &REDIS_VERSION),
            ("redis_mode", &"standalone"),
            ("porthold_version", &VERSION),
            ("database", &port.identity.database),
            ("incarnation", &port.identity.incarnation),
            ("node", &config.identity.name),
            ("process_id", &std::process::id()),
            ("workers", &(port.loops.len() - port.find_first_accepting_loop())),
            ("page_size", &PAGE_SIZE),
            ("page_count", &config.page_count),
        ],
    );
    add_section("Clients", &[("connected_clients", &port.count_connections())]);
    // ioredis holds back its commands while `loading` is 1.
    let is_loading = !status.is_ready && !port.compute.is_stopped();
    add_section("Persistence", &[("loading", &u8::from(is_loading))]);
    let health = port.check_health();
    let reaches_log = health.isolation != Some(IsolationCause::LogUnreachable);
    let primary = status.log.get_primary_address().filter(|_| reaches_log).map(String::as_str);
    add_section(
        "Replication",
        &[
            ("role", &get_redis_role(health.is_primary, "slave")),
            ("master_link_status", &if reaches_log { "up" } else { "down" }),
            ("primary", &primary.unwrap_or("none")),
            ("epoch", &status.log.epoch.0),
            ("lsn", &status.visible_lsn),
            ("horizon", &status.log.retention.horizon),
        ],
    );
    let mut metrics = Registry::new();
    if selects_all || has_name("Stats") {
        port.compute.collect_metrics(&mut metrics);
        health.collect_metrics(&mut metrics);
        port.collect_metrics(&mut metrics);
    }
    let values = metrics.to_values();
    let fields: Vec<_> = values.iter().map(|(key, value)| (key.as_str(), value as _)).collect();
    add_section("Stats", &fields);
    text
}
