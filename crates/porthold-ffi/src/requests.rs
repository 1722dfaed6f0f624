//! Waiting for the requests that the `porthold_start_` functions begin.

use std::ffi::c_int;
use std::os::fd::AsRawFd;
use std::time::Duration;

use porthold_local::RequestId;

use crate::arguments::require_pointer;
use crate::attachment::{Reader, run_on_reader};
use crate::status::Status;

/// Gets a descriptor that is readable while `porthold_poll_completion` has work. Poll it
/// level-triggered, and do not read or close it. It outlasts reconnections, but a forked child must
/// ask again.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_get_descriptor(
    reader: Option<&mut Reader>,
    descriptor: Option<&mut c_int>,
) -> Status {
    run_on_reader(reader, |reader| {
        let descriptor = require_pointer(descriptor, "descriptor")?;
        *descriptor = reader.inner.get_descriptor()?.as_raw_fd();
        Ok(())
    })
}

/// Does the pending I/O, and gets a request that has completed, or 0 if none has within `timeout_ms`.
/// It reports each request once. The `porthold_finish_` function then gets the result and frees the
/// request. Called earlier, that function blocks.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_poll_completion(
    reader: Option<&mut Reader>,
    timeout_ms: u32,
    request: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let request = require_pointer(request, "request")?;
        let completed = reader.inner.wait_for_completion(Duration::from_millis(timeout_ms.into()));
        *request = completed.map_or(0, |id| id.0);
        Ok(())
    })
}

/// Frees `request` without its result. A cancelled commit may still commit.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_cancel_request(reader: Option<&mut Reader>, request: u64) -> Status {
    run_on_reader(reader, |reader| {
        reader.inner.cancel(RequestId(request));
        Ok(())
    })
}

/// With batching, a `porthold_start_` function only queues its request. `porthold_flush_requests`, and
/// any call that polls or waits for the node, sends the queue with one system call.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_set_batching(reader: Option<&mut Reader>, is_batching: bool) -> Status {
    run_on_reader(reader, |reader| {
        reader.inner.set_batching(is_batching);
        Ok(())
    })
}

/// Sends the queued requests, without blocking. With batching, call it before polling the descriptor.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_flush_requests(reader: Option<&mut Reader>) -> Status {
    run_on_reader(reader, |reader| {
        reader.inner.flush();
        Ok(())
    })
}
