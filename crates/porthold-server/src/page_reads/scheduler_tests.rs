use porthold_core::{Error, Lsn, PageId};
use tokio::time::sleep;

use super::*;
use crate::{ReadHandler, ReadServer};

const ACCESS_TIME: Duration = Duration::from_millis(10);

fn create_job(
    page: u64,
    priority: Priority,
    timeout: Duration,
    replies: &mpsc::UnboundedSender<JobOutcome>,
) -> Job {
    let request = ReadRequest {
        page: PageId(page),
        need_lsn: Lsn(0),
        low_lsn: Lsn(0),
        high_lsn: Lsn(0),
        offset: 0,
        length: 0,
        priority,
        deadline: Instant::now() + timeout,
    };
    Job {
        id: page,
        request,
        client: 0,
        replies: replies.clone(),
        is_session_blocked: None,
        charge: MemoryCharge::default(),
    }
}

/// Records the page of each access to its device. Every read needs two.
#[derive(Clone, Default)]
struct SlowHandler(Arc<Mutex<Vec<u64>>>);

impl SlowHandler {
    fn defer_read(self, page: u64, access_count: usize) -> ReadAttempt {
        if access_count == 0 {
            return ReadAttempt::Finished(ReadReply::default());
        }
        ReadAttempt::Deferred(Box::pin(async move {
            self.0.lock().push(page);
            sleep(ACCESS_TIME).await;
            Ok(self.defer_read(page, access_count - 1))
        }))
    }
}

impl ReadHandler for SlowHandler {
    fn start_read(&self, request: &ReadRequest) -> Result<ReadAttempt> {
        Ok(self.clone().defer_read(request.page.0, 2))
    }
}

#[test]
fn leaves_half_of_the_disk_to_demand_reads() {
    let mut queue = StorageQueue::default();
    let (replies, _receiver) = mpsc::unbounded_channel();
    let count_taken = |priority| {
        for page in 0..100 {
            let job = create_job(page, priority, Duration::ZERO, &replies);
            queue.push_job(job, Box::pin(std::future::pending()));
        }
        std::iter::from_fn(|| queue.take_job(false)).count()
    };
    assert_eq!([Priority::Prefetch, Priority::Demand].map(count_taken), [32, 32]);
}

#[tokio::test(start_paused = true)]
async fn admits_each_access_to_the_device_by_priority_and_only_before_its_deadline() {
    let handler = SlowHandler::default();
    let server = ReadServer::new(
        "page-0",
        Default::default(),
        Arc::new(handler.clone()),
        Default::default(),
        None,
    );
    let worker = Arc::new(Worker { queue: Arc::default(), has_jobs: Notify::new() });
    tokio::spawn(worker.clone().serve_jobs(server.0.clone()));
    let (replies, mut receiver) = mpsc::unbounded_channel();

    // The first 64 finish, the next 63 make one access, and the others expire in the queue.
    for page in 0..500 {
        worker.push_job(create_job(page, Priority::Demand, ACCESS_TIME * 5 / 2, &replies));
    }
    sleep(ACCESS_TIME / 2).await;
    worker.push_job(create_job(1000, Priority::Commit, 10 * ACCESS_TIME, &replies));
    drop(replies);
    let mut served_pages = Vec::new();
    let mut timeout_count = 0;
    while let Some(JobOutcome::Finished((reply, _))) = receiver.recv().await {
        match reply.outcome {
            Ok(_) => served_pages.push(reply.page.0),
            Err(Error::Timeout { .. }) => timeout_count += 1,
            Err(error) => panic!("{error}"),
        }
    }
    served_pages.sort_unstable();
    assert_eq!(served_pages, Vec::from_iter((0..64).chain([1000])));
    assert_eq!(timeout_count, 500 - 64);
    assert_eq!(handler.0.lock().len(), 2 * 65 + 63);
}
