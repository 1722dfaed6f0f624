//! The read side of the workload.

use porthold_cache::{PageGuard, ReadOptions, Slice, Snapshot};
use porthold_compute::Position;
use porthold_core::{Deadline, Error, Lsn, PAGE_SIZE, PageId, Result};
use tokio::time::sleep;

use crate::context::trace;
use crate::engine::Call;

impl Call {
    pub fn draw_deadline(&self) -> Deadline {
        let context = &self.world.context;
        Deadline::now() + context.draw_millis(0..=context.choose(&[10, 60, 200, 400, 400]))
    }

    /// Takes a snapshot and checks its LSN.
    pub async fn open_snapshot(
        &self,
        position: Position,
        deadline: Deadline,
    ) -> Result<Snapshot<'_>> {
        let (world, node_index) = (&self.world, self.node_index);
        let mut start = world.checker.lock().start_call(node_index);
        if self.engine.as_compute().is_none() {
            start.ignore_staleness();
        }
        let request = self.take_snapshot(position, deadline);
        let result = self.enforce_deadline("snapshot", deadline, request).await;
        let lsn = result.as_ref().map(|snapshot| snapshot.lsn());
        trace!(world.context, "node-{node_index} snapshot {position:?} -> {lsn:?}");
        world.context.count_outcome("snapshot", &result);
        let mut checker = world.checker.lock();
        if let (Ok(_), Position::Min(token), Some(_)) = (lsn, position, self.engine.as_compute()) {
            checker.check_token(token);
        }
        match (lsn, position) {
            (Ok(lsn), _) => checker.check_position(node_index, start, position, lsn),
            (Err(Error::TooOld { .. }), Position::Min(token)) if checker.is_in_gap(token) => {}
            (Err(error), Position::At(lsn)) => checker.check_read_error(Some(lsn), error),
            (Err(error), _) => checker.check_read_error(None, error),
        }
        result
    }

    /// Runs a query of several dependent steps and returns its LSN.
    pub async fn run_query(self, position: Position) -> Option<Lsn> {
        let context = &self.world.context;
        let snapshot = self.open_snapshot(position, self.draw_deadline()).await.ok()?;
        let mut guards = Vec::new();
        for _ in 0..context.draw(1..=4) {
            // The error has been checked, and the next step is as valid as a retry.
            let _ = match context.draw(0..=9) {
                0 => self.read_guard(snapshot).await.map(|guard| guards.push(guard)),
                1 if context.draw_bool(0.5) => self.scan_pages(snapshot).await,
                _ => {
                    let slices: Vec<_> =
                        (0..context.draw(1..=4)).map(|_| self.draw_slice()).collect();
                    self.read_slices(snapshot, &slices, self.draw_deadline()).await
                }
            };
            if context.draw_bool(0.4) {
                sleep(context.draw_millis(1..=context.choose(&[2, 10, 60]))).await;
            }
        }
        // A guard is immutable, whatever replay, eviction and wipes did meanwhile.
        let checker = self.world.checker.lock();
        for (page, guard) in &guards {
            checker.check_slice(snapshot.lsn(), *page, 0, guard.page_lsn(), guard);
        }
        Some(snapshot.lsn())
    }

    /// Runs one step of a query whose steps may go to different nodes, and returns its LSN.
    pub async fn run_step(self, position: Position, page: PageId) -> Result<Lsn> {
        let deadline = self.draw_deadline();
        let snapshot = self.open_snapshot(position, deadline).await?;
        self.read_slices(snapshot, &[Slice { page, ..self.draw_slice() }], deadline).await?;
        Ok(snapshot.lsn())
    }

    /// Reads adjacent pages one at a time, which starts readahead if `page_stride` is 1.
    async fn scan_pages(&self, snapshot: Snapshot<'_>) -> Result<()> {
        let (context, pages) = (&self.world.context, &self.world.parameters.pages);
        let scanned = pages.iter().skip(context.draw_index(pages.len()));
        for &page in scanned.take(context.draw(3..=20) as usize) {
            let slice = Slice { page, ..self.draw_slice() };
            self.read_slices(snapshot, &[slice], self.draw_deadline()).await?;
        }
        Ok(())
    }

    fn draw_slice(&self) -> Slice {
        let context = &self.world.context;
        let page_size = self.engine.cache().page_size();
        let offset = context.choose(&[0, 0, 5, 40, PAGE_SIZE - 15]);
        let length = context.choose(&[1, 16, 96, page_size]).min(page_size - offset);
        Slice { page: self.world.parameters.draw_page(context), offset, length }
    }

    pub async fn read_slices(
        &self,
        snapshot: Snapshot<'_>,
        slices: &[Slice],
        deadline: Deadline,
    ) -> Result<()> {
        let (context, lsn) = (&self.world.context, snapshot.lsn());
        let start = self.world.checker.lock().start_call(self.node_index);
        let mut bytes = vec![0xA5; slices.iter().map(|slice| slice.length).sum()];
        let mut page_lsns = vec![Lsn(u64::MAX); slices.len()];
        let is_hit = context.draw_bool(0.5)
            && match slices {
                [slice] => (snapshot.try_read(slice.page, slice.offset, &mut bytes))
                    .map(|page_lsn| page_lsns[0] = page_lsn)
                    .is_some(),
                _ => snapshot.try_read_batch(slices, &mut bytes, &mut page_lsns),
            };
        let result = if is_hit {
            context.count("read.without_waiting");
            Ok(())
        } else {
            let options = ReadOptions::new(deadline);
            let request = snapshot.read_batch(slices, &mut bytes, &mut page_lsns, options);
            self.enforce_deadline("read", deadline, request).await
        };
        let pages = slices.iter().map(|slice| slice.page.0);
        let summary = result.as_ref().map(|()| &page_lsns);
        trace!(
            context,
            "node-{} read lsn={lsn} pages={:?} -> {summary:?}",
            self.node_index,
            std::fmt::from_fn(|formatter| formatter.debug_list().entries(pages.clone()).finish())
        );
        context.count_outcome("read", &result);
        let mut checker = self.world.checker.lock();
        result.inspect_err(|error| checker.check_read_error(Some(lsn), error))?;
        checker.check_retained(start, lsn);
        let mut rest = &bytes[..];
        for (slice, page_lsn) in slices.iter().zip(page_lsns) {
            let bytes = rest.split_off(..slice.length).expect("the buffer holds every slice");
            checker.check_slice(lsn, slice.page, slice.offset, page_lsn, bytes);
        }
        Ok(())
    }

    async fn read_guard<'a>(&self, snapshot: Snapshot<'a>) -> Result<(PageId, PageGuard<'a>)> {
        let (context, lsn) = (&self.world.context, snapshot.lsn());
        let start = self.world.checker.lock().start_call(self.node_index);
        let page = self.world.parameters.draw_page(context);
        let result = match context.draw_bool(0.5).then(|| snapshot.try_read_page(page)).flatten() {
            Some(guard) => Ok(guard),
            None => {
                let deadline = self.draw_deadline();
                let options = ReadOptions::new(deadline);
                self.enforce_deadline("read_page", deadline, snapshot.read_page(page, options))
                    .await
            }
        };
        let summary = result.as_ref().map(PageGuard::page_lsn);
        trace!(context, "node-{} read_page lsn={lsn} page={page} -> {summary:?}", self.node_index);
        context.count_outcome("read_page", &result);
        let mut checker = self.world.checker.lock();
        let guard = result.inspect_err(|error| checker.check_read_error(Some(lsn), error))?;
        checker.check_retained(start, lsn);
        checker.check_slice(lsn, page, 0, guard.page_lsn(), &guard);
        Ok((page, guard))
    }
}
