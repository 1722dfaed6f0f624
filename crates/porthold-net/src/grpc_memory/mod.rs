//! Charges what HTTP/2 and tonic hold for a connection to its [`MemoryAccount`].
//!
//! Neither library reports its memory. So a call's charge travels inside the frames that they queue,
//! and ends when they drop the last one.

mod input;
mod request;
mod response;
mod scanner;

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use porthold_core::Result;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Request, Response};

pub(crate) use self::input::MeteredStream;
pub(crate) use self::request::buffer_request_body;
use self::response::meter_response;
use crate::memory::Share;
use crate::{MemoryAccount, MemoryCharge};

/// A stream's state and its queued status.
const REFUSED_CALL_BYTES: usize = 2 << 10;
/// The same, and two tasks and tonic's buffers.
const CALL_BYTES: usize = 32 << 10;
/// An entry in a map of headers.
const HEADER_BYTES: usize = 256;
/// A stream or a frame in one of the `h2` crate's tables, which never shrink.
const TABLE_ENTRY_BYTES: usize = 512;

/// The memory of one connection's calls. Each call and each queued frame has a clone.
#[derive(Clone, Debug)]
pub(crate) struct CallMemory {
    account: MemoryAccount,
    /// Follows the highest number of clones.
    tables: Arc<Mutex<MemoryCharge>>,
}

/// The memory of one call or frame.
struct EntryCharge {
    connection: CallMemory,
    _charge: MemoryCharge,
}

impl CallMemory {
    fn new(account: MemoryAccount) -> Self {
        Self { tables: Arc::new(account.create_charge().into()), account }
    }

    fn charge_entry(&self, bytes: usize) -> Result<EntryCharge> {
        let connection = self.clone();
        self.tables.lock().grow_to(Arc::strong_count(&self.tables) * TABLE_ENTRY_BYTES)?;
        Ok(EntryCharge { connection, _charge: self.account.charge(bytes)? })
    }

    /// Charges a call before `start_call` runs, until the socket has taken its response.
    pub(crate) fn meter_call<Call>(
        &self,
        request: Request<Body>,
        start_call: impl FnOnce(Request<Body>) -> Call,
    ) -> Result<BoxFuture<'static, Result<Response<Body>, Infallible>>>
    where
        Call: Future<Output = Result<Response<Body>, Infallible>> + Send + 'static,
    {
        let bytes = match self.account.get_share() {
            Share::Unlimited => return Ok(start_call(request).boxed()),
            Share::Unauthenticated => REFUSED_CALL_BYTES,
            _ => CALL_BYTES + measure_headers(request.headers()),
        };
        let charge = self.charge_entry(bytes)?;
        let call = start_call(request);
        Ok(async move { Ok(meter_response(call.await?, charge)) }.boxed())
    }
}

fn measure_headers(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len()).sum()
}
