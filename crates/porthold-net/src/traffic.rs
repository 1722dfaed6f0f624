//! The traffic of this process's TCP connections, from the kernel's counters of each socket.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use parking_lot::Mutex;

/// The `tcpi_state` of a connection that was reset.
const TCP_CLOSE: u8 = 7;

static REGISTRY: Mutex<Registry> = Mutex::new(Registry {
    total: Traffic { received_bytes: 0, sent_bytes: 0, received_packets: 0, sent_packets: 0 },
    open_sockets: BTreeMap::new(),
});

/// Counts over open and closed connections.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// TCP payload, which includes TLS but no packet header.
    pub received_bytes: u64,
    /// TCP payload, retransmissions included.
    pub sent_bytes: u64,
    /// TCP segments, pure acknowledgements included.
    pub received_packets: u64,
    /// TCP segments, pure acknowledgements included.
    pub sent_packets: u64,
}

struct Registry {
    total: Traffic,
    /// Each socket's counters when they were last added to `total`.
    open_sockets: BTreeMap<RawFd, Traffic>,
}

impl Traffic {
    /// Adds the increase of the counters of `descriptor` since `previous`, and updates `previous`.
    fn add_increase(&mut self, descriptor: RawFd, previous: &mut Self) {
        let Some(current) = read_socket_counters(descriptor) else { return };
        // The kernel's segment counters have 32 bits.
        let count_packets = |now: u64, before| u64::from(now.wrapping_sub(before) as u32);
        self.received_bytes += current.received_bytes.saturating_sub(previous.received_bytes);
        self.sent_bytes += current.sent_bytes.saturating_sub(previous.sent_bytes);
        self.received_packets += count_packets(current.received_packets, previous.received_packets);
        self.sent_packets += count_packets(current.sent_packets, previous.sent_packets);
        *previous = current;
    }
}

/// Returns the traffic of every connection that has had a [`TrafficGuard`].
pub fn measure_traffic() -> Traffic {
    let Registry { total, open_sockets } = &mut *REGISTRY.lock();
    for (&descriptor, previous) in open_sockets {
        total.add_increase(descriptor, previous);
    }
    *total
}

/// Includes a socket in [`measure_traffic`], at no cost to its reads and writes. It must be dropped
/// before the socket is closed, so declare it in an earlier field.
#[derive(Debug)]
pub struct TrafficGuard(RawFd);

impl TrafficGuard {
    /// Registers a connected TCP socket.
    pub fn new(socket: &impl AsRawFd) -> Self {
        REGISTRY.lock().open_sockets.insert(socket.as_raw_fd(), Traffic::default());
        Self(socket.as_raw_fd())
    }

    /// Returns the time since the kernel last received data, or zero if the socket is not TCP.
    pub fn measure_input_age(&self) -> Duration {
        let age_ms = read_tcp_info(self.0).map_or(0, |info| info.tcpi_last_data_recv);
        // The kernel counts in ticks of up to 10 ms.
        Duration::from_millis(age_ms.saturating_sub(10).into())
    }

    /// Returns whether a TCP peer has yet to acknowledge data, after the socket's writes were shut
    /// down. A reset would discard that data.
    #[allow(unsafe_code)]
    pub fn has_undelivered_output(&self) -> bool {
        let mut length: libc::c_int = 0;
        // SAFETY: the kernel writes one `c_int` to `length`.
        unsafe { libc::ioctl(self.0, libc::TIOCOUTQ, &raw mut length) };
        // The `FIN` counts as one byte.
        length > 1 && read_tcp_info(self.0).is_some_and(|info| info.tcpi_state != TCP_CLOSE)
    }

    /// Returns how many consecutive retransmissions or window probes the peer has not acknowledged.
    pub(crate) fn count_unanswered_retransmissions(&self) -> u8 {
        read_tcp_info(self.0).map_or(0, |info| info.tcpi_retransmits.max(info.tcpi_probes))
    }

    /// Continues with `duplicate`, another descriptor of the same socket.
    pub(crate) fn replace_descriptor(&mut self, duplicate: &impl AsRawFd) {
        let open_sockets = &mut REGISTRY.lock().open_sockets;
        let previous = open_sockets.remove(&self.0).unwrap_or_default();
        self.0 = duplicate.as_raw_fd();
        open_sockets.insert(self.0, previous);
    }
}

impl Drop for TrafficGuard {
    fn drop(&mut self) {
        let Registry { total, open_sockets } = &mut *REGISTRY.lock();
        if let Some(mut previous) = open_sockets.remove(&self.0) {
            total.add_increase(self.0, &mut previous);
        }
    }
}

#[allow(unsafe_code)]
fn read_tcp_info(descriptor: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `info`, whatever `descriptor` is.
    let status = unsafe {
        let output = (&raw mut info).cast();
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, output, &raw mut length)
    };
    (status == 0).then_some(info)
}

fn read_socket_counters(descriptor: RawFd) -> Option<Traffic> {
    read_tcp_info(descriptor).map(|info| Traffic {
        received_bytes: info.tcpi_bytes_received,
        sent_bytes: info.tcpi_bytes_sent,
        received_packets: info.tcpi_segs_in.into(),
        sent_packets: info.tcpi_segs_out.into(),
    })
}
