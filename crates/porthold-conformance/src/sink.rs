//! The contract of the methods that pass their result to a sink.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{ChangeSink, Deadline, FetchSink, PageChanges, PageImage, Result};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout_at;

use crate::Outcome;
use crate::report::ensure;

/// The cache uses all 64 bits.
const TAG: u64 = 0xFEDC_BA98_7654_3210;

pub(crate) struct ResultSink<T>(UnboundedSender<(u64, Result<T>)>);

impl FetchSink for ResultSink<PageImage> {
    fn complete_fetches(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>) {
        results.for_each(|result| _ = self.0.send(result));
    }
}

impl ChangeSink for ResultSink<PageChanges> {
    fn complete_reads(&self, results: &mut dyn Iterator<Item = (u64, Result<PageChanges>)>) {
        results.for_each(|result| _ = self.0.send(result));
    }
}

/// Returns the result of `start_request`, or `None` if the service does not have that method.
pub(crate) async fn receive_result<T>(
    deadline: Deadline,
    start_request: impl FnOnce(Arc<ResultSink<T>>, u64) -> bool,
) -> Result<Option<Result<T>>, Outcome> {
    let (sender, mut receiver) = unbounded_channel();
    if !start_request(Arc::new(ResultSink(sender)), TAG) {
        return Ok(None);
    }
    let reply = timeout_at(deadline + Duration::from_secs(10), receiver.recv()).await;
    let Ok(Some((tag, result))) = reply else {
        return Err(Outcome::Failed("the sink got no result by 10 s after the deadline".into()));
    };
    ensure!(tag == TAG, "the sink got tag={tag}, expected {TAG}");
    Ok(Some(result))
}
