//! The contract of a `Source`.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{Deadline, Result, Sink, Source};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout_at;

use crate::Outcome;
use crate::report::ensure;

/// The cache uses all 64 bits.
const TAG: u64 = 0xFEDC_BA98_7654_3210;

struct ResultSink<T>(UnboundedSender<(u64, Result<T>)>);

impl<T: Send> Sink<T> for ResultSink<T> {
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<T>)>) {
        results.for_each(|result| _ = self.0.send(result));
    }
}

/// Returns the result of `request`, or `None` if the service has no `source`.
pub(crate) async fn receive_result<Request, T: Send + 'static>(
    source: Option<&dyn Source<Request, T>>,
    request: Request,
    deadline: Deadline,
) -> Result<Option<Result<T>>, Outcome> {
    let Some(source) = source else { return Ok(None) };
    let (sender, mut receiver) = unbounded_channel();
    source.start_request(request, Arc::new(ResultSink(sender)), TAG);
    let reply = timeout_at(deadline + Duration::from_secs(10), receiver.recv()).await;
    let Ok(Some((tag, result))) = reply else {
        return Err(Outcome::Failed("the sink got no result by 10 s after the deadline".into()));
    };
    ensure!(tag == TAG, "the sink got tag={tag}, expected {TAG}");
    Ok(Some(result))
}
