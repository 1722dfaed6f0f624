//! Keeps a forked child from holding its parent's connections open.
//!
//! The log learns of a primary's crash from the end of its connection, which lasts until every copy
//! of the descriptor is closed.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

/// Covers Linux's default `nr_open`.
const WORD_COUNT: usize = (1 << 20) / 64;

/// A bit for each registered descriptor. A lock could be held by a thread that the child lacks.
static DESCRIPTORS: [AtomicU64; WORD_COUNT] = [const { AtomicU64::new(0) }; _];
static USED_WORD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// While it exists, a forked child gets `/dev/null` in place of a socket. It must be dropped before
/// the socket is closed, so declare it in an earlier field.
#[derive(Debug)]
pub(super) struct CloseOnFork(usize);

impl CloseOnFork {
    #[allow(unsafe_code)]
    pub(super) fn new(socket: &impl AsRawFd) -> Self {
        static REGISTRATION: Once = Once::new();
        REGISTRATION.call_once(|| {
            // SAFETY: the handler uses only atomics and async-signal-safe calls.
            let status = unsafe { libc::pthread_atfork(None, None, Some(replace_descriptors)) };
            assert_eq!(status, 0, "cannot register a fork handler");
        });
        let descriptor = socket.as_raw_fd() as usize;
        if let Some(word) = DESCRIPTORS.get(descriptor / 64) {
            USED_WORD_COUNT.fetch_max(descriptor / 64 + 1, Ordering::SeqCst);
            word.fetch_or(1 << (descriptor % 64), Ordering::SeqCst);
        }
        Self(descriptor)
    }
}

impl Drop for CloseOnFork {
    fn drop(&mut self) {
        if let Some(word) = DESCRIPTORS.get(self.0 / 64) {
            word.fetch_and(!(1 << (self.0 % 64)), Ordering::SeqCst);
        }
    }
}

/// Runs in the child. The numbers stay in use, since its copies of the sockets may still close them.
#[allow(unsafe_code)]
extern "C" fn replace_descriptors() {
    // SAFETY: the path is a C string, and only registered sockets are replaced.
    unsafe {
        let null_device = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
        for (index, word) in
            DESCRIPTORS[..USED_WORD_COUNT.load(Ordering::SeqCst)].iter().enumerate()
        {
            // The child may close and reuse a number before it forks again.
            let bits = word.swap(0, Ordering::SeqCst);
            for bit in (0..64).filter(|bit| bits >> bit & 1 == 1) {
                libc::dup3(null_device, (index * 64 + bit) as RawFd, libc::O_CLOEXEC);
            }
        }
        libc::close(null_device);
    }
}
