//! A socket that a forked child can drop, whatever it has done with its descriptors.
#![expect(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;

use porthold_protocol::resp::attach::AttachAddress;
use rustix::fs::fstat;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};

/// A non-blocking Unix socket.
///
/// A daemon closes every inherited descriptor, and then reuses their numbers. So dropping this closes
/// its descriptor only while that still refers to the socket.
pub(crate) struct Socket {
    /// `None` only during the drop.
    descriptor: Option<OwnedFd>,
    inode: (u64, u64),
}

impl Socket {
    pub fn connect(address: &AttachAddress) -> io::Result<Self> {
        let address = address.to_socket_address()?;
        let address = match address.as_pathname() {
            Some(path) => SocketAddrUnix::new(path),
            None => SocketAddrUnix::new_abstract_name(address.as_abstract_name().unwrap_or(&[])),
        }?;
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let descriptor = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        // A Unix socket connects at once, or fails if the listener's backlog is full.
        connect(&descriptor, &address)?;
        Ok(Self { inode: read_inode(&descriptor)?, descriptor: Some(descriptor) })
    }

    /// Returns the user that the listener had when it began to listen.
    pub fn read_peer_user_id(&self) -> io::Result<u32> {
        // The type of `rustix` cannot hold the pid 0 of a listener in another PID namespace.
        let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
        let mut length = size_of_val(&credentials) as libc::socklen_t;
        let (descriptor, output) = (self.as_fd().as_raw_fd(), (&raw mut credentials).cast());
        // SAFETY: `output` points to `length` writable bytes.
        let status = unsafe {
            libc::getsockopt(
                descriptor,
                libc::SOL_SOCKET,
                libc::SO_PEERCRED,
                output,
                &raw mut length,
            )
        };
        if status == 0 { Ok(credentials.uid) } else { Err(io::Error::last_os_error()) }
    }
}

/// Returns the device and the inode of `descriptor`.
fn read_inode(descriptor: &OwnedFd) -> io::Result<(u64, u64)> {
    let status = fstat(descriptor)?;
    Ok((status.st_dev, status.st_ino))
}

impl AsFd for Socket {
    #[inline]
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_ref().expect("the socket is not being dropped").as_fd()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(descriptor) = self.descriptor.take()
            && read_inode(&descriptor).ok() != Some(self.inode)
        {
            let _ = descriptor.into_raw_fd();
        }
    }
}
