//! Answers fetches. Blocks in the kernel's page cache are read at once, and each other one waits for
//! the read server's storage queue.

use std::sync::Arc;

use porthold_core::{Error, PAGE_SIZE, Result};
use porthold_protocol::page_reads::ReadRequest;
use porthold_server::{ReadAttempt, ReadHandler};

use crate::disk::DiskReader;
use crate::state::CurrentStore;
use crate::store::{PageRead, ReadStep};

#[derive(Clone)]
pub(crate) struct FetchHandler {
    store: Arc<CurrentStore>,
    disk: Arc<DiskReader>,
}

impl ReadHandler for FetchHandler {
    fn start_read(&self, request: &ReadRequest) -> Result<ReadAttempt> {
        let start = usize::from(request.offset);
        let range = match request.length {
            0 if start <= PAGE_SIZE => 0..PAGE_SIZE,
            length => start..start + usize::from(length),
        };
        let read = self.store.get().start_read(request.page, request.high_lsn, range)?;
        self.continue_read(request, read)
    }
}

impl FetchHandler {
    pub fn new(store: Arc<CurrentStore>, is_io_uring_enabled: bool) -> Self {
        Self { store, disk: Arc::new(DiskReader::new(is_io_uring_enabled)) }
    }

    /// Advances `read` for as long as that needs no I/O on the device.
    fn continue_read(&self, request: &ReadRequest, mut read: PageRead) -> Result<ReadAttempt> {
        loop {
            match read.find_next_step() {
                ReadStep::ReadBlock(run, block) => {
                    let Some(bytes) = run.read_cached_block(block)? else {
                        let step = self.clone().read_from_device(*request, read);
                        return Ok(ReadAttempt::Deferred(Box::pin(step)));
                    };
                    read.add_block(&bytes)?;
                }
                ReadStep::Restart => return self.start_read(request),
                ReadStep::Finish => break,
            }
        }
        let reply = read.finish();
        // Recovery may have replaced the store with an older one since the request was admitted.
        if reply.high_lsn < request.need_lsn {
            let text = format!("have_lsn={} need_lsn={}", reply.high_lsn, request.need_lsn);
            return Err(Error::Unavailable(text));
        }
        Ok(ReadAttempt::Finished(reply))
    }

    /// Reads the next block of `read` from the device, and continues.
    async fn read_from_device(
        self,
        request: ReadRequest,
        mut read: PageRead,
    ) -> Result<ReadAttempt> {
        if let ReadStep::ReadBlock(run, block) = read.find_next_step() {
            read.add_block(&run.read_device_block(block, &self.disk).await?)?;
        }
        self.continue_read(&request, read)
    }
}
