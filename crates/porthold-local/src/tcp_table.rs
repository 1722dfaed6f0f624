//! Reads the kernel's table of TCP listeners.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};

const TABLE_PATHS: [&str; 2] = ["/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"];
const LISTEN_STATE: &str = "0A";

struct Listener {
    address: SocketAddr,
    user_id: u32,
}

/// Returns the user who listens at `address`, a `host:port`, if there is exactly one.
pub(crate) fn find_listening_user(address: &str) -> Option<u32> {
    let tables = TABLE_PATHS.into_iter().filter_map(|path| File::open(path).ok());
    // A table has a header, then its listeners, and then its connections, which can be many.
    let listeners = tables.flat_map(|table| {
        BufReader::new(table).lines().skip(1).map_while(|line| parse_listener(&line.ok()?))
    });
    select_user(listeners, address)
}

/// Resolving a host name could block, so it matches every listener on its port.
fn select_user(listeners: impl Iterator<Item = Listener>, address: &str) -> Option<u32> {
    let port: u16 = address.rsplit_once(':')?.1.parse().ok()?;
    let expected_ip = address.parse().ok().map(|address: SocketAddr| address.ip().to_canonical());
    let mut matches = listeners.filter(|listener| {
        let ip = listener.address.ip().to_canonical();
        listener.address.port() == port
            && (ip.is_unspecified() || expected_ip.is_none_or(|expected| ip == expected))
    });
    let user_id = matches.next()?.user_id;
    matches.all(|listener| listener.user_id == user_id).then_some(user_id)
}

fn parse_listener(line: &str) -> Option<Listener> {
    let fields = Vec::from_iter(line.split_whitespace());
    let [_, address, _, LISTEN_STATE, _, _, _, user_id, ..] = fields[..] else { return None };
    let (ip, port) = address.split_once(':')?;
    let address = SocketAddr::new(parse_ip(ip)?, u16::from_str_radix(port, 16).ok()?);
    Some(Listener { address, user_id: user_id.parse().ok()? })
}

/// The kernel prints each 32-bit word of an address as a number in the machine's byte order.
fn parse_ip(text: &str) -> Option<IpAddr> {
    let mut bytes = Vec::new();
    for start in (0..text.len()).step_by(8) {
        bytes.extend(u32::from_str_radix(text.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    }
    match <[u8; 4]>::try_from(bytes) {
        Ok(octets) => Some(octets.into()),
        Err(bytes) => <[u8; 16]>::try_from(bytes).ok().map(IpAddr::from),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_user_of_a_listener_of_this_process() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        assert_eq!(find_listening_user(&address), Some(rustix::process::geteuid().as_raw()));
    }

    #[test]
    #[cfg(target_endian = "little")]
    fn selects_a_user_only_if_every_matching_listener_has_it() {
        let sockets = [
            ("0100007F:0001", "0A", 1001),
            ("0200007F:0001", "0A", 1002),
            ("00000000:0002", "0A", 1003),
            ("00000000000000000000000001000000:0003", "0A", 1004),
            ("0100007F:0004", "01", 1005),
        ];
        let lines = sockets.map(|(address, state, user_id)| {
            format!("0: {address} 00000000:0000 {state} 0:0 0:0 0 {user_id} 0 4110")
        });
        for (address, expected) in [
            ("127.0.0.1:1", Some(1001)),
            ("127.0.0.3:1", None),
            ("host:1", None),
            ("10.0.0.1:2", Some(1003)),
            ("host:2", Some(1003)),
            ("[::1]:3", Some(1004)),
            ("127.0.0.1:3", None),
            ("127.0.0.1:4", None),
        ] {
            let listeners = lines.iter().filter_map(|line| parse_listener(line));
            assert_eq!(select_user(listeners, address), expected, "{address}");
        }
    }
}
