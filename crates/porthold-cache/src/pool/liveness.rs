//! Tells attached readers, without a system call of theirs, that the cache's process has ended.
//!
//! A word of the control block is a robust futex that an idle thread holds. The kernel marks it when that
//! thread dies, which is before the process loses its lock on the shared file. So no reader accepts a copy
//! that overlaps a write by a later process, or damage to a file that has no owner.
//!
//! The kernel's list of such futexes is in the control block too. An out-of-memory kill frees a process's
//! private memory before its threads exit, and spares only shared mappings.
#![allow(unsafe_code)]

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::sync::mpsc::{Receiver, Sender, channel};

use crate::frames::{ControlBlock, FrameTable, RobustList};
use crate::sync::fence;

/// The size of the kernel's `struct robust_list_head`.
const LIST_HEAD_BYTES: usize = 3 * size_of::<u64>();

const _: () = assert!(size_of::<usize>() == size_of::<u64>(), "`RobustList` holds pointers");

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
        porthold_core::spawn_thread("liveness", move || {
            hold_futex(&thread_table.control, &result_sender, &stop_receiver)
        })?;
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
    let list = &control.header.robust_list;
    let entry_address = get_address(&list.entry);
    list.first_entry.set(entry_address);
    list.futex_offset.set(get_address(&control.owner_futex).wrapping_sub(entry_address));
    list.pending_entry.set(0);
    list.entry.set(get_address(list));
    control.owner_futex.set(rustix::thread::gettid().as_raw_pid().cast_unsigned());
    // SAFETY: the list and the futex stay valid until the second call. It replaces the C library's list
    // for this thread, which locks no robust mutex.
    unsafe {
        let _ = result_sender.send(set_robust_list(list));
        let _ = stop_receiver.recv();
        let _ = set_robust_list(std::ptr::null());
    }
}

fn get_address<T>(value: &T) -> u64 {
    std::ptr::from_ref(value).expose_provenance() as u64
}

/// # Safety
///
/// Unless it is null, `head` and its list must stay valid until the next call on this thread.
unsafe fn set_robust_list(head: *const RobustList) -> io::Result<()> {
    // SAFETY: the kernel only stores the pointer, which it follows when the thread exits.
    let result = unsafe { libc::syscall(libc::SYS_set_robust_list, head, LIST_HEAD_BYTES) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
