//! The contracts of `LogService` and `LogWriter`.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use porthold_core::{
    CommitId, Epoch, Error, LogBatch, LogService, Lsn, Record, Result, encode_epoch,
};

use crate::history::{History, create_identity};
use crate::report::{create_deadline, ensure};
use crate::{Outcome, Report};

pub(crate) async fn run_read_checks(report: &mut Report, log: &dyn LogService, history: &History) {
    report
        .run_check("log: status covers every acknowledged append", check_status(log, history))
        .await;
    report.run_check("log: subscriptions have no gaps", check_subscriptions(log, history)).await;
    report.run_check("log: commit ids are complete", check_commit_ids(log, history)).await;
    report.run_check("log: undated ids are found", check_id_search(log, history)).await;
}

pub(crate) async fn run_writer_checks(
    report: &mut Report,
    log: &dyn LogService,
    mut history: History,
) {
    let check = check_idle_subscription(log, &mut history);
    report.run_check("log: an idle subscription receives later appends", check).await;
    report.run_check("log: a new epoch fences the old writer", check_fencing(log, history)).await;
}

async fn check_status(log: &dyn LogService, history: &History) -> Result<(), Outcome> {
    let status = log.read_status(create_deadline()).await?;
    let (end_lsn, retention) = (history.get_end_lsn(), &history.retention);
    ensure!(
        (status.end_lsn, status.epoch, history.writer.epoch()) == (end_lsn, Epoch(1), Epoch(1))
            && status.writer == Some(create_identity("first"))
            && status.retention == *retention,
        "got {status:?}, expected end_lsn={end_lsn}, epoch=1, writer first and {retention:?}"
    );
    Ok(())
}

/// Reads whole records from `start_lsn` and compares them with `expected`.
async fn expect_records(
    subscription: &mut BoxStream<'static, Result<LogBatch>>,
    mut start_lsn: Lsn,
    mut expected: &[u8],
) -> Result<(), Outcome> {
    while !expected.is_empty() {
        let Some(batch) = subscription.next().await.transpose()? else {
            return Err(Outcome::Failed(format!("the subscription ended at {start_lsn}")));
        };
        ensure!(
            batch.start_lsn == start_lsn,
            "a batch starts at {}, not {start_lsn}",
            batch.start_lsn
        );
        ensure!(expected.starts_with(&batch.bytes), "the batch at {start_lsn} has other bytes");
        batch.records().try_for_each(|record: Result<(Lsn, Record<'_>)>| record.map(drop))?;
        (start_lsn, expected) = (batch.end_lsn(), &expected[batch.bytes.len()..]);
    }
    Ok(())
}

async fn check_subscriptions(log: &dyn LogService, history: &History) -> Result<(), Outcome> {
    let mut bytes = Vec::new();
    encode_epoch(&mut bytes, Epoch(1));
    history.batches.iter().for_each(|batch| bytes.extend_from_slice(&batch.bytes));
    for start_lsn in history.batches.iter().map(|batch| batch.start_lsn).chain([Lsn(0)]) {
        let expected = bytes.get(start_lsn.0 as usize..).unwrap_or_default();
        expect_records(&mut log.subscribe(start_lsn), start_lsn, expected).await?;
    }
    Ok(())
}

async fn check_id_search(log: &dyn LogService, history: &History) -> Result<(), Outcome> {
    let end_lsn = history.get_end_lsn();
    let present = history.ids.iter().map(|entry| (entry.outcome.id, Some(*entry)));
    for (id, expected) in present.chain([(CommitId([0xFF; 16]), None)]) {
        let search = log.find_commit_id(id, end_lsn, create_deadline()).await?;
        ensure!(
            search.entry == expected && search.through_lsn >= end_lsn,
            "got {search:?}, expected {expected:?} through lsn={end_lsn}"
        );
    }
    Ok(())
}

async fn check_commit_ids(log: &dyn LogService, history: &History) -> Result<(), Outcome> {
    let (ids, end_lsn) = (&history.ids, history.get_end_lsn());
    let start_lsn = history.writer.start_lsn();
    for (after_lsn, through_lsn) in
        [(Lsn(0), end_lsn), (ids[2].lsn, ids[5].lsn), (Lsn(0), start_lsn)]
    {
        let mut batches = log.read_commit_ids(after_lsn, through_lsn, create_deadline());
        let (mut entries, mut covered_lsn) = (Vec::new(), None);
        while let Some(batch) = batches.next().await.transpose()? {
            ensure!(
                covered_lsn.map_or(batch.after_lsn <= after_lsn, |lsn| batch.after_lsn == lsn),
                "a batch for ({after_lsn}, {through_lsn}] leaves a gap before {}",
                batch.after_lsn
            );
            covered_lsn = Some(batch.through_lsn);
            entries.extend(batch.entries.into_iter().filter(|entry| entry.lsn > after_lsn));
        }
        let expected = ids.iter().filter(|entry| after_lsn < entry.lsn && entry.lsn <= through_lsn);
        ensure!(
            covered_lsn == Some(through_lsn) && entries.iter().eq(expected),
            "({after_lsn}, {through_lsn}] ended at {covered_lsn:?} with {entries:?}"
        );
    }
    Ok(())
}

async fn check_idle_subscription(
    log: &dyn LogService,
    history: &mut History,
) -> Result<(), Outcome> {
    let mut subscription = log.subscribe(history.get_end_lsn());
    let early = tokio::time::timeout(Duration::from_millis(100), subscription.next()).await;
    ensure!(early.is_err(), "a subscription at the log's end returned {early:?}");
    let batch = history.add_commit(&[], &[(3, 0, 1)]);
    history.writer.append(batch.clone()).await?;
    expect_records(&mut subscription, batch.start_lsn, &batch.bytes).await
}

async fn check_fencing(log: &dyn LogService, mut history: History) -> Result<(), Outcome> {
    let open_writer =
        |epoch, name| log.open_writer(epoch, create_identity(name), create_deadline());
    let stale = open_writer(Epoch(0), "stale").await.map(drop);
    ensure!(stale == Err(Error::Fenced { epoch: Epoch(1) }), "previous_epoch=0 gave {stale:?}");

    let writer = match tokio::join!(open_writer(Epoch(1), "second"), open_writer(Epoch(1), "third"))
    {
        (Ok(writer), Err(Error::Fenced { .. })) | (Err(Error::Fenced { .. }), Ok(writer)) => writer,
        (first, second) => {
            let results = (first.map(drop), second.map(drop));
            return Err(Outcome::Failed(format!("two writers for epoch=2 gave {results:?}")));
        }
    };
    let batch = history.add_commit(&[], &[(3, 0, 1)]);
    let late = history.writer.append(batch).await;
    ensure!(late == Err(Error::Fenced { epoch: Epoch(2) }), "a fenced append gave {late:?}");
    let (status, start_lsn) = (log.read_status(create_deadline()).await?, writer.start_lsn());
    ensure!(
        (status.epoch, status.end_lsn) == (Epoch(2), start_lsn),
        "got {status:?}, expected epoch=2 and end_lsn={start_lsn}"
    );

    // The check's timeout bounds both waits.
    let wait_for_activity = async |is_active| {
        while log.read_status(create_deadline()).await?.is_writer_active != is_active {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    drop(history);
    wait_for_activity(true).await?;
    drop(writer);
    wait_for_activity(false).await
}
