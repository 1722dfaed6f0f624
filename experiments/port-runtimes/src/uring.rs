//! io_uring with registered files, multishot receives, provided buffers and batched sends.

use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};

use io_uring::types::{BufRingEntry, Fixed};
use io_uring::{IoUring, cqueue, opcode, squeue};

use crate::{BUFFER_BYTES, get_replies};

const BUFFER_COUNT: u16 = 256;
const SEND_TAG: u64 = u64::MAX;

/// The kernel requires a page-aligned ring.
#[repr(C, align(4096))]
struct BufferRing([BufRingEntry; BUFFER_COUNT as usize]);

pub fn serve_uring(streams: Vec<TcpStream>) {
    let mut ring: IoUring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024).unwrap();
    let descriptors: Vec<_> = streams.iter().map(AsRawFd::as_raw_fd).collect();
    ring.submitter().register_files(&descriptors).unwrap();

    let buffers = vec![0u8; usize::from(BUFFER_COUNT) * BUFFER_BYTES].leak().as_mut_ptr();
    // SAFETY: an entry consists of integers, for which zero is valid.
    let entries = Box::into_raw(Box::new(unsafe { std::mem::zeroed::<BufferRing>() }));
    let entries = entries.cast::<BufRingEntry>();
    // SAFETY: `entries` is page-aligned, has `BUFFER_COUNT` elements and is never freed.
    unsafe { ring.submitter().register_buf_ring_with_flags(entries as u64, BUFFER_COUNT, 0, 0) }
        .unwrap();
    let mut tail = 0u16;
    // SAFETY: the index is in bounds, and the kernel reads an entry only once the tail passes it.
    let mut provide_buffer = |id: u16| unsafe {
        let entry = &mut *entries.add(usize::from(tail % BUFFER_COUNT));
        entry.set_addr(buffers.add(usize::from(id) * BUFFER_BYTES) as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(id);
        tail = tail.wrapping_add(1);
        AtomicU16::from_ptr(BufRingEntry::tail(entries).cast_mut()).store(tail, Ordering::Release);
    };
    (0..BUFFER_COUNT).for_each(&mut provide_buffer);

    let build_receive =
        |index| opcode::RecvMulti::new(Fixed(index as u32), 0).build().user_data(index);
    let mut submissions: Vec<_> = (0..streams.len() as u64).map(build_receive).collect();
    loop {
        // SAFETY: the entries point only to static or leaked memory.
        unsafe { ring.submission().push_multiple(&submissions) }.unwrap();
        submissions.clear();
        let _ = ring.submit_and_wait(1);
        for completion in ring.completion() {
            let index = completion.user_data();
            if index == SEND_TAG || completion.result() <= 0 {
                std::process::exit(0);
            }
            provide_buffer(cqueue::buffer_select(completion.flags()).unwrap());
            let replies = get_replies(completion.result() as usize);
            let send =
                opcode::Send::new(Fixed(index as u32), replies.as_ptr(), replies.len() as u32);
            submissions.push(send.build().flags(squeue::Flags::SKIP_SUCCESS).user_data(SEND_TAG));
            if !cqueue::more(completion.flags()) {
                submissions.push(build_receive(index));
            }
        }
    }
}
