//! The contracts of `LogIndex`, whose capabilities are optional.

use futures::future::try_join_all;
use porthold_core::{
    Error, LogService, Lsn, PageChanges, PageChangesRequest, PageId, PatchRedo, Priority, Redo,
};

use crate::history::History;
use crate::report::{create_deadline, ensure};
use crate::sink::receive_result;
use crate::{Outcome, Report};

pub(crate) async fn run_checks(report: &mut Report, log: &dyn LogService, history: &History) {
    report
        .run_check("log index: page changes roll forward", check_page_changes(log, history))
        .await;
    report
        .run_check("log index: page sets miss no change", check_changed_pages(log, history))
        .await;
}

fn classify_error(error: Error) -> Outcome {
    match error {
        Error::Unsupported(_) => Outcome::Unsupported,
        error => error.into(),
    }
}

async fn check_page_changes(log: &dyn LogService, history: &History) -> Result<(), Outcome> {
    let lsns = history.list_lsns();
    for (index, &after_lsn) in lsns.iter().enumerate() {
        for &through_lsn in &lsns[index + 1..] {
            let pages = History::list_tracked_pages();
            try_join_all(
                pages.map(|page| check_interval(log, history, page, after_lsn, through_lsn)),
            )
            .await?;
        }
    }
    Ok(())
}

async fn check_interval(
    log: &dyn LogService,
    history: &History,
    page: PageId,
    after_lsn: Lsn,
    through_lsn: Lsn,
) -> Result<(), Outcome> {
    let (priority, deadline) = (Priority::Demand, create_deadline());
    let request = PageChangesRequest { page, after_lsn, through_lsn, priority, deadline };
    let reply = log.read_page_changes(request).await.map_err(classify_error)?;
    check_reply(history, request, reply)?;
    // The cache prefers this form.
    match receive_result(log.get_source(), request, deadline).await? {
        Some(result) => check_reply(history, request, result?),
        None => Ok(()),
    }
}

fn check_reply(
    history: &History,
    PageChangesRequest { page, after_lsn, through_lsn, .. }: PageChangesRequest,
    reply: PageChanges,
) -> Result<(), Outcome> {
    let subject = format!("page={page} in ({after_lsn}, {through_lsn}]");
    ensure!(
        reply.page == page && reply.after_lsn <= after_lsn && reply.through_lsn == through_lsn,
        "{subject} gave page={} in ({}, {}]",
        reply.page,
        reply.after_lsn,
        reply.through_lsn
    );
    // The page service may supply a base image from anywhere in the interval.
    let later = history.versions.iter().filter(|version| {
        version.page == page && after_lsn < version.page_lsn && version.page_lsn <= through_lsn
    });
    for base in later.chain([history.get_version(page, after_lsn)]) {
        let (mut bytes, mut page_lsn) = (base.bytes.to_vec(), base.page_lsn);
        for change in reply.records.iter().filter(|change| change.lsn > base.page_lsn) {
            match &change.record {
                Some(record) => PatchRedo.apply(record, &mut &mut bytes[..])?,
                None => bytes.fill(0),
            }
            page_lsn = change.lsn;
        }
        let expected = history.get_version(page, through_lsn);
        ensure!(
            page_lsn == expected.page_lsn && bytes == expected.bytes,
            "{subject} does not turn version {} into version {}",
            base.page_lsn,
            expected.page_lsn
        );
    }
    Ok(())
}

async fn check_changed_pages(log: &dyn LogService, history: &History) -> Result<(), Outcome> {
    for mut through_lsn in history.list_lsns() {
        while through_lsn > Lsn(0) {
            let request = log.read_changed_pages(Lsn(0), through_lsn, create_deadline());
            let reply = request.await.map_err(classify_error)?;
            let after_lsn = reply.after_lsn;
            ensure!(
                reply.through_lsn == through_lsn
                    && after_lsn < through_lsn
                    && reply.pages.is_sorted(),
                "through_lsn={through_lsn} gave ({after_lsn}, {}], or unsorted pages",
                reply.through_lsn
            );
            for version in &history.versions {
                let (page, lsn) = (version.page, version.page_lsn);
                ensure!(
                    lsn <= after_lsn
                        || lsn > through_lsn
                        || reply.pages.contains(&page)
                        || reply.discards.iter().any(|range| range.contains(page)),
                    "({after_lsn}, {through_lsn}] lacks page={page}, changed at {lsn}"
                );
            }
            through_lsn = after_lsn;
        }
    }
    Ok(())
}
