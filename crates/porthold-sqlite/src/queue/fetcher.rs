//! Fetches the pages that transactions missed, and returns the transactions to the writer.

use std::sync::mpsc;

use porthold_core::{Error, PAGE_SIZE, PageId, Priority};
use porthold_embed::ReadOptions;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::job::Job;
use super::writer::Message;
use crate::store::{Store, fetch_page};

/// Starts a task that runs until the result is dropped. The jobs' permits bound the channel.
///
/// The writer's thread is the queue's bottleneck, so it does not allocate the fetches' tasks.
pub(super) fn spawn_fetcher(
    store: &Store,
    writer: mpsc::Sender<Message>,
) -> UnboundedSender<(Job, PageId)> {
    let (sender, mut misses) = unbounded_channel::<(Job, PageId)>();
    let cache = store.compute().cache().clone();
    store.runtime().spawn(async move {
        while let Some((job, page)) = misses.recv().await {
            let (cache, writer) = (cache.clone(), writer.clone());
            tokio::spawn(async move {
                let options = ReadOptions { deadline: job.deadline, priority: Priority::Commit };
                // A commit's read of a few bytes may fetch only those, and leave the page uncached.
                let mut image = vec![0; PAGE_SIZE];
                match fetch_page(cache.snapshot(), (page, 0), &mut image, options).await {
                    // A stopped queue drops the job, whose caller is gone too.
                    Ok(_) | Err(Error::TooOld { .. }) => drop(writer.send(Message::Run(job))),
                    Err(error) => job.send_reply(Err(error)),
                }
            });
        }
    });
    sender
}
