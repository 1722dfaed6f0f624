//! Tells attached readers, without a system call of theirs, that the cache's process has ended.
//!
//! A word of the control block is a robust futex that an idle thread holds. The kernel marks it when that
//! thread dies, which is before the process loses its lock on the shared file. So no reader accepts a copy
//! that overlaps a write by a later process, or damage to a file that has no owner.
#![allow(unsafe_code)]

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::sync::mpsc::{Receiver, Sender, channel};

use crate::frames::{ControlBlock, FrameTable};
use crate::sync::fence;

/// The kernel's `struct robust_list_head`. The list is circular, and each entry is one pointer.
#[repr(C)]
struct RobustListHead {
    first_entry: usize,
    /// From an entry to its futex.
    futex_offset: isize,
    pending_entry: usize,
}

/// Readers may use the frames until this is dropped, or the process dies.
pub(super) struct LivenessGuard {
    table: Arc<FrameTable>,
    /// Dropping it ends the thread.
    _stop_sender: Sender<()>,
}

impl LivenessGuard {
    pub(super) fn start(table: Arc<FrameTable>) -> io::Result<Self> {
        let (result_sender, result_receiver) = channel();
        let (stop_sender, stop_receiver) = channel();
        let thread_table = table.clone();
        let builder = std::thread::Builder::new().name("liveness".into());
        builder.spawn(move || hold_futex(&thread_table.control, &result_sender, &stop_receiver))?;
        result_receiver.recv().map_err(io::Error::other)??;
        Ok(Self { table, _stop_sender: stop_sender })
    }
}

impl Drop for LivenessGuard {
    fn drop(&mut self) {
        record_owner_exit(&self.table.control);
    }
}

/// Does what the kernel does for a process that dies.
pub(crate) fn record_owner_exit(control: &ControlBlock) {
    control.owner_futex.set(ControlBlock::FUTEX_OWNER_DIED);
    fence(Release);
}

/// Holds the futex of `control` until `stop_receiver` is disconnected.
fn hold_futex(
    control: &ControlBlock,
    result_sender: &Sender<io::Result<()>>,
    stop_receiver: &Receiver<()>,
) {
    let mut head = RobustListHead { first_entry: 0, futex_offset: 0, pending_entry: 0 };
    let head_pointer = &raw mut head;
    let entry = head_pointer.expose_provenance();
    let entry_address = (&raw const entry).expose_provenance();
    let futex_address = std::ptr::from_ref(&control.owner_futex).expose_provenance();
    let futex_offset = futex_address.wrapping_sub(entry_address).cast_signed();
    // SAFETY: `head` is a local variable that nothing borrows.
    unsafe {
        head_pointer.write(RobustListHead {
            first_entry: entry_address,
            futex_offset,
            pending_entry: 0,
        });
    }
    control.owner_futex.set(rustix::thread::gettid().as_raw_pid().cast_unsigned());
    // SAFETY: the list and the futex stay valid until the second call. It replaces the C library's list
    // for this thread, which locks no robust mutex.
    unsafe {
        let _ = result_sender.send(set_robust_list(head_pointer));
        let _ = stop_receiver.recv();
        let _ = set_robust_list(std::ptr::null());
    }
}

/// # Safety
///
/// Unless it is null, `head` and its list must stay valid until the next call on this thread.
unsafe fn set_robust_list(head: *const RobustListHead) -> io::Result<()> {
    // SAFETY: the kernel only stores the pointer, which it follows when the thread exits.
    let result =
        unsafe { libc::syscall(libc::SYS_set_robust_list, head, size_of::<RobustListHead>()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
