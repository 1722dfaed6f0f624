//! Becoming the log's writer: at start-up, on request, or as a failover candidate.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use porthold_core::{Deadline, Epoch, Error, LogStatus, LogWriter, Result};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::commit_ids::CommitIdTable;
use crate::shared::{RETRY_DELAY, Shared};
use crate::{Compute, StartRole};

/// Bounds each step of a promotion. A step that loads commit ids keeps its progress.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds a candidate's check of the writer.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the log may take to report a writer closed after its process has died.
const WRITER_EXPIRY: Duration = Duration::from_millis(1500);
/// Multiplies `takeover_delay` until a writer was seen, so that a starting primary goes first.
const STARTUP_DELAY_FACTOR: u32 = 10;
/// How long a compute with the writer's name waits for that writer if it is silent, and may only be paused.
const STANDBY_SILENCE_DELAY: Duration = Duration::from_secs(30);

/// The state of the log in which a compute may open a writer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Condition {
    Always,
    /// The last writer has closed or is unknown to the log. One that is only silent keeps its role.
    Closed,
    /// The last writer is inactive, which is enough for failover.
    Vacant,
    /// The last writer has this compute's name, and is not active at another address.
    LastWriter,
    VacantOrLastWriter,
}

pub(crate) enum RoleChange {
    Promote(Condition),
    /// Waits for the commits in flight until the deadline.
    Resign(Deadline),
}

pub(crate) struct RoleRequest {
    pub change: RoleChange,
    reply: oneshot::Sender<Result<()>>,
}

impl RoleRequest {
    pub fn answer(self, result: Result<()>) {
        // The caller may have timed out.
        let _ = self.reply.send(result);
    }
}

impl Compute {
    /// Makes this compute the primary, with its cache warm, and fences the current one. If that is
    /// an embedded primary, this takes [`LEASE_DURATION`](crate::LEASE_DURATION) longer.
    ///
    /// # Errors
    ///
    /// [`Error::ReadOnly`] if another compute won a concurrent promotion. After [`Error::Unknown`]
    /// this compute may still become the primary.
    pub async fn promote(&self, deadline: Deadline) -> Result<()> {
        self.wait_until_ready(deadline).await?;
        // A primary that was deposed without noticing learns it here.
        self.shared.confirm_status(deadline, |_| ()).await?;
        let was_primary = self.get_status().is_primary;
        let request = || self.change_role(RoleChange::Promote(Condition::Always), deadline);
        match request().await {
            // A fenced primary refuses the request and becomes a replica before it takes the next.
            Err(Error::ReadOnly { .. }) if was_primary => request().await,
            result => result,
        }
    }

    /// Like [`Self::promote`], but fences no writer that is active, or that is silent and may only
    /// be stalled. It waits up to 1.5 s for the writer to close, as one does whose process has just
    /// died. A writer whose machine is lost never closes: replace it with [`Self::promote`].
    ///
    /// # Errors
    ///
    /// [`Error::ReadOnly`] if another writer has not closed; otherwise as for [`Self::promote`].
    pub async fn promote_if_vacant(&self, deadline: Deadline) -> Result<()> {
        self.wait_until_ready(deadline).await?;
        let retry_until = (Instant::now() + WRITER_EXPIRY).min(deadline - 5 * RETRY_DELAY);
        loop {
            self.shared.confirm_status(deadline, |_| ()).await?;
            match self.change_role(RoleChange::Promote(Condition::Closed), deadline).await {
                Err(Error::ReadOnly { .. }) if Instant::now() < retry_until => {
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// Makes a primary a replica, with its cache warm: it refuses new commits, waits until the
    /// deadline for those in flight, and closes the writer. A candidate may take over again.
    pub async fn resign(&self, deadline: Deadline) {
        self.shared.was_promoted.store(false, Ordering::Release);
        // Commits that are still unconfirmed at the deadline report that themselves.
        let _ = self.change_role(RoleChange::Resign(deadline), deadline).await;
    }

    /// Sets whether a candidate waits ten times its `takeover_delay`, so that any other goes first.
    pub fn set_takeover_deferred(&self, is_deferred: bool) {
        self.shared.is_takeover_deferred.store(is_deferred, Ordering::Relaxed);
    }

    /// Replaces the initial [`is_candidate`](crate::ComputeConfig::is_candidate). A primary keeps its role.
    pub fn set_candidate(&self, is_candidate: bool) {
        self.shared.is_candidate.store(is_candidate, Ordering::Relaxed);
        self.shared.elector_wakeup.notify_one();
    }

    /// Returns whether this compute takes over by itself.
    pub fn is_candidate(&self) -> bool {
        self.shared.is_candidate.load(Ordering::Relaxed)
    }

    async fn change_role(&self, change: RoleChange, deadline: Deadline) -> Result<()> {
        let (reply, result) = oneshot::channel();
        let request = async {
            self.tasks.role_requests.send(RoleRequest { change, reply }).await.ok()?;
            result.await.ok()
        };
        match timeout_at(deadline, request).await {
            Ok(result) => result.unwrap_or_else(|| Err(self.shared.create_loading_error())),
            Err(_) => Err(Error::Unknown("the deadline passed during the promotion".into())),
        }
    }
}

/// An open writer, and the ids of the commits before its `start_lsn`, which is visible.
pub(crate) struct Promotion {
    pub writer: Arc<dyn LogWriter>,
    pub ids: CommitIdTable,
    pub request: Option<RoleRequest>,
}

pub(crate) struct Elector {
    shared: Arc<Shared>,
    pub requests: mpsc::Receiver<RoleRequest>,
    /// A promotion that is retried until it succeeds or its condition is false.
    pub retry_condition: Option<Condition>,
    /// The epoch that an interrupted claim would end. The log may accept that claim at any time.
    claimed_after_epoch: Option<Epoch>,
    /// Whether the writer had this compute's name at another address. This one takes over if that stops.
    is_standby: bool,
    /// Durable ids only. A candidate keeps it current, so that a takeover loads few.
    ids: CommitIdTable,
    watch: WriterWatch,
}

impl Elector {
    pub fn new(shared: Arc<Shared>, requests: mpsc::Receiver<RoleRequest>) -> Self {
        Self {
            retry_condition: match shared.config.start_role {
                StartRole::Replica => None,
                StartRole::PrimaryIfLastWriter => Some(Condition::LastWriter),
                StartRole::PrimaryIfVacant => Some(Condition::VacantOrLastWriter),
            },
            claimed_after_epoch: None,
            is_standby: false,
            ids: CommitIdTable::new(shared.config.remembered_commit_ids),
            shared,
            requests,
            watch: WriterWatch::default(),
        }
    }

    /// Resolves once this compute has opened a writer and replayed to it. Replay must be running.
    pub async fn wait_for_promotion(&mut self) -> Promotion {
        let shared = self.shared.clone();
        let (mut first_refusal, mut is_status_stale) = (None, false);
        loop {
            let retry_condition = self.retry_condition.take();
            let (condition, request) = match retry_condition {
                Some(condition) => (condition, None),
                None => {
                    // Fails, as intended, every time but the first.
                    let _ = shared.ready.set(());
                    self.wait_for_trigger().await
                }
            };
            self.is_standby = false;
            if shared.config.cache.preallocate {
                self.ids.preallocate();
            }
            let error = match self.open_writer(condition, request.as_ref()).await {
                Ok(writer) => {
                    (self.retry_condition, self.claimed_after_epoch) = (None, None);
                    let empty = CommitIdTable::new(shared.config.remembered_commit_ids);
                    let ids = std::mem::replace(&mut self.ids, empty);
                    return Promotion { writer, ids, request };
                }
                Err(error) => error,
            };
            shared.is_promoting.store(false, Ordering::Relaxed);
            // A writer that has exited looks active for a while, to a new log leader too. A node that
            // appends is running, but an embedded writer may be about to exit.
            if matches!(condition, Condition::VacantOrLastWriter)
                && let Error::ReadOnly { primary } = &error
                && let LogStatus { end_lsn, is_writer_assumed, .. } =
                    shared.monitor.get_last_status()
                && let (refused_at, first_end_lsn) =
                    *first_refusal.get_or_insert((Instant::now(), end_lsn))
                && let may_expire = refused_at.elapsed() < WRITER_EXPIRY
                && (is_writer_assumed
                    || (may_expire || is_status_stale)
                        && (primary.is_none() || end_lsn == first_end_lsn))
            {
                self.retry_condition = Some(condition);
                sleep(RETRY_DELAY).await;
                let outcome = shared.confirm_status(Deadline::now() + POLL_TIMEOUT, |_| ()).await;
                is_status_stale = matches!(outcome, Err(Error::Timeout { .. }));
                continue;
            }
            if matches!(condition, Condition::LastWriter | Condition::VacantOrLastWriter)
                && matches!(error, Error::ReadOnly { .. })
                && let Some(writer) = shared.monitor.get_last_status().writer
                && writer.name == shared.config.identity.name
                && writer.address != shared.config.identity.address
            {
                tracing::warn!(
                    primary_address = writer.address,
                    "the primary has this node's name, so this node is a replica until that one stops"
                );
                self.is_standby = true;
                self.watch.has_seen_writer = true;
            }
            if !shared.is_candidate.load(Ordering::Relaxed)
                && matches!(error, Error::ReadOnly { .. })
            {
                self.ids = CommitIdTable::new(shared.config.remembered_commit_ids);
            }
            if let Some(request) = request {
                request.answer(Err(error.clone()));
            }
            if !matches!(error, Error::ReadOnly { .. }) {
                tracing::warn!(%error, "cannot become the primary");
                self.retry_condition = retry_condition.or(self.retry_condition);
                sleep(shared.config.status_interval).await;
            }
        }
    }

    async fn wait_for_trigger(&mut self) -> (Condition, Option<RoleRequest>) {
        let shared = &*self.shared;
        loop {
            let is_candidate = shared.is_candidate.load(Ordering::Relaxed);
            tokio::select! {
                biased;
                Some(request) = self.requests.recv() => match request.change {
                    RoleChange::Promote(condition) => return (condition, Some(request)),
                    RoleChange::Resign(_) => {
                        self.claimed_after_epoch = None;
                        self.is_standby = false;
                        request.answer(Ok(()));
                    }
                },
                () = shared.elector_wakeup.notified() => {}
                Some(()) = wait_for_later_epoch(shared, self.claimed_after_epoch) => {
                    self.claimed_after_epoch = None;
                    return (*self.retry_condition.insert(Condition::LastWriter), None);
                }
                () = self.watch.wait_for_vacancy(shared), if is_candidate || self.is_standby => {
                    if is_candidate {
                        return (Condition::Vacant, None);
                    }
                    return (*self.retry_condition.insert(Condition::LastWriter), None);
                }
                never = follow_commit_ids(&mut self.ids, shared), if is_candidate => match never {},
            }
        }
    }

    /// Fails with [`Error::ReadOnly`] if `condition` is false or another compute wins the epoch.
    async fn open_writer(
        &mut self,
        condition: Condition,
        request: Option<&RoleRequest>,
    ) -> Result<Arc<dyn LogWriter>> {
        let shared = self.shared.clone();
        let (log, identity) = (&*shared.log, &shared.config.identity);
        let create_deadline = || Deadline::now() + STEP_TIMEOUT;
        let refuse =
            |status: LogStatus| Error::ReadOnly { primary: status.get_primary_address().cloned() };
        let check_condition = |status: LogStatus| {
            let is_last = status.writer.as_ref().is_some_and(|last| {
                last == identity || (last.name == identity.name && !status.is_writer_active)
            });
            let is_allowed = match condition {
                Condition::Always => true,
                Condition::Closed => !status.is_writer_active && !status.is_writer_silent,
                Condition::Vacant => !status.is_writer_active,
                Condition::LastWriter => is_last,
                Condition::VacantOrLastWriter => is_last || !status.is_writer_active,
            };
            if is_allowed {
                status.check_import_finished().map(|()| status)
            } else {
                Err(refuse(status))
            }
        };

        // Most ids are loaded first, while the current primary can still commit.
        let status = check_condition(shared.monitor.get_last_status())?;
        self.ids.load_from_log(&shared, status.end_lsn, create_deadline()).await?;
        let status = shared.confirm_status(create_deadline(), LogStatus::clone).await?;
        let status = check_condition(status)?;
        if request.is_some_and(|request| request.reply.is_closed()) {
            return Err(refuse(status));
        }

        shared.is_promoting.store(true, Ordering::Relaxed);
        let result = async {
            let writer = log.open_writer(status.epoch, identity.clone(), create_deadline()).await;
            let writer: Arc<dyn LogWriter> = shared.divergence.check_result(writer)?.into();
            let lease_end = shared.start_lease_wait(&status, &writer);
            shared.is_replay_paused.store(false, Ordering::Relaxed);
            shared.driver_wakeup.notify_one();
            self.ids.load_from_log(&shared, writer.start_lsn(), create_deadline()).await?;
            shared.cache.wait_for_lsn(writer.start_lsn(), create_deadline()).await?;
            if Instant::now() < lease_end {
                sleep_until(lease_end).await;
            }
            Ok(writer)
        };
        match result.await {
            Err(Error::Fenced { .. }) => {
                Err(refuse(shared.confirm_status(create_deadline(), LogStatus::clone).await?))
            }
            Err(error @ (Error::Unauthorized(_) | Error::Invalid(_))) => Err(error),
            Err(error) => {
                // The old primary may be fenced already, and must not be left with no successor.
                self.retry_condition = Some(Condition::LastWriter);
                self.claimed_after_epoch = Some(status.epoch);
                let _ = shared.confirm_status(create_deadline(), |_| ()).await;
                // The retry may find this attempt's writer closed, and would then wait for no lease.
                sleep(shared.compute_lease_wait(&status, true)).await;
                Err(Error::Unknown(format!("the promotion was interrupted: {error}")))
            }
            writer => writer,
        }
    }
}

/// Resolves once the log has passed `epoch`, or at once with `None` if there is none. Cancel safe.
async fn wait_for_later_epoch(shared: &Shared, epoch: Option<Epoch>) -> Option<()> {
    while epoch? >= shared.monitor.get_last_status().epoch {
        sleep(shared.config.status_interval).await;
    }
    Some(())
}

/// What a candidate has seen of the log's writer.
#[derive(Default)]
struct WriterWatch {
    has_seen_writer: bool,
    /// The epoch whose writer is inactive, and when that was first seen.
    vacancy: Option<(Epoch, Instant)>,
}

impl WriterWatch {
    /// Resolves once a candidate should take over. Cancel safe.
    async fn wait_for_vacancy(&mut self, shared: &Shared) {
        loop {
            sleep(shared.config.status_interval).await;
            if self.poll_writer(shared).await == Ok(true) {
                return;
            }
        }
    }

    async fn poll_writer(&mut self, shared: &Shared) -> Result<bool> {
        let vacancy = self.vacancy.take();
        let status =
            shared.confirm_status(Deadline::now() + POLL_TIMEOUT, LogStatus::clone).await?;
        if status.is_writer_active {
            self.has_seen_writer = true;
            return Ok(false);
        }
        let vacancy = vacancy.filter(|&(epoch, _)| epoch == status.epoch);
        let (_, since) = self.vacancy.insert(vacancy.unwrap_or((status.epoch, Instant::now())));
        let is_deferred =
            !self.has_seen_writer || shared.is_takeover_deferred.load(Ordering::Relaxed);
        let factor = if is_deferred { STARTUP_DELAY_FACTOR } else { 1 };
        let is_standby = !shared.is_candidate.load(Ordering::Relaxed);
        let delay = if is_standby && status.is_writer_silent {
            STANDBY_SILENCE_DELAY
        } else {
            shared.config.takeover_delay * factor
        };
        Ok(since.elapsed() >= delay && !shared.is_replay_paused.load(Ordering::Relaxed))
    }
}

/// Keeps a candidate's `ids` current. Cancel safe.
async fn follow_commit_ids(ids: &mut CommitIdTable, shared: &Shared) -> Infallible {
    loop {
        sleep(shared.config.status_interval).await;
        let status = shared.monitor.get_last_status();
        if status.is_writer_active
            && let Err(error) =
                ids.load_from_log(shared, status.end_lsn, Deadline::now() + STEP_TIMEOUT).await
        {
            tracing::debug!(%error, "the load of commit ids was interrupted");
        }
    }
}
