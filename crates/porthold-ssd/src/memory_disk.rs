//! A disk in memory that misbehaves on request, for tests and simulations.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::disk::Disk;
use crate::layout::BLOCK_BYTES;

/// How a [`MemoryDisk`] misbehaves. The default is not at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    /// Each call takes this long at least.
    pub min_delay: Duration,
    /// Each call takes up to this much longer.
    pub max_jitter: Duration,
    /// The probability that a read fails.
    pub read_error_rate: f64,
    /// The probability that a read returns one wrong bit.
    pub bit_flip_rate: f64,
    /// The probability that a write fails.
    pub write_error_rate: f64,
    /// The probability that a block of a successful write keeps its old contents.
    pub lost_block_rate: f64,
}

/// By index. The others are zeros.
type Blocks = BTreeMap<u64, Bytes>;

struct DiskState {
    blocks: Blocks,
    /// The index and the previous contents of each block written since the last sync, oldest first.
    unsynced_blocks: Vec<(u64, Option<Bytes>)>,
    saved_blocks: Blocks,
    /// Damage to the file does not affect it.
    budget_block: Bytes,
    faults: DiskFaults,
    random: SmallRng,
}

/// Clones share the contents. A call takes effect at the end of its delay, unless it is dropped before.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl DiskState {
    fn check_failure(&mut self, rate: f64) -> io::Result<()> {
        if self.random.random_bool(rate) { Err(io::Error::other("injected error")) } else { Ok(()) }
    }

    fn read_bytes(&mut self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.check_failure(self.faults.read_error_rate)?;
        let start = offset as usize % BLOCK_BYTES;
        let mut bytes = vec![0; (start + length).next_multiple_of(BLOCK_BYTES)];
        for (output, index) in bytes.chunks_mut(BLOCK_BYTES).zip(offset / BLOCK_BYTES as u64..) {
            if let Some(block) = self.blocks.get(&index) {
                output.copy_from_slice(block);
            }
        }
        if self.random.random_bool(self.faults.bit_flip_rate) {
            bytes[start + self.random.random_range(0..length)] ^=
                1 << self.random.random_range(0..8);
        }
        Ok(Bytes::from(bytes).slice(start..start + length))
    }

    fn write_bytes(&mut self, offset: u64, parts: &[Bytes]) -> io::Result<()> {
        assert_eq!(offset % BLOCK_BYTES as u64, 0, "offset={offset} is not aligned");
        self.check_failure(self.faults.write_error_rate)?;
        let mut bytes = parts.concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        for (block, index) in bytes.chunks(BLOCK_BYTES).zip(offset / BLOCK_BYTES as u64..) {
            if !self.random.random_bool(self.faults.lost_block_rate) {
                let old_block = self.blocks.insert(index, Bytes::copy_from_slice(block));
                self.unsynced_blocks.push((index, old_block));
            }
        }
        Ok(())
    }

    fn set_block(&mut self, index: u64, block: Option<Bytes>) {
        match block {
            Some(block) => self.blocks.insert(index, block),
            None => self.blocks.remove(&index),
        };
    }
}

impl MemoryDisk {
    /// Creates an empty disk. `seed` fixes its random choices.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            blocks: Blocks::new(),
            unsynced_blocks: Vec::new(),
            saved_blocks: Blocks::new(),
            budget_block: Bytes::new(),
            faults: DiskFaults::default(),
            random: SmallRng::seed_from_u64(seed),
        })))
    }

    /// Applies to the calls that start later.
    pub fn set_faults(&self, faults: DiskFaults) {
        self.0.lock().faults = faults;
    }

    /// Undoes each unsynced write of a block with `probability`.
    pub fn lose_power(&self, probability: f64) {
        let state = &mut *self.0.lock();
        for (index, old_block) in std::mem::take(&mut state.unsynced_blocks).into_iter().rev() {
            if state.random.random_bool(probability) {
                state.set_block(index, old_block);
            }
        }
    }

    /// Changes one bit of each written block, or replaces it with another, with `probability`.
    pub fn corrupt_blocks(&self, probability: f64) {
        let DiskState { blocks, random, .. } = &mut *self.0.lock();
        let old_blocks = Vec::from_iter(blocks.values().cloned());
        for block in blocks.values_mut() {
            if !random.random_bool(probability) {
                continue;
            }
            if random.random() {
                *block = old_blocks[random.random_range(0..old_blocks.len())].clone();
            } else {
                let mut bytes = block.to_vec();
                // Most blocks of the journal and of record areas are short.
                let length = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |index| index + 1);
                bytes[random.random_range(0..length)] ^= 1 << random.random_range(0..8);
                *block = bytes.into();
            }
        }
    }

    /// Remembers the contents for [`Self::revert_blocks`].
    pub fn save_blocks(&self) {
        let state = &mut *self.0.lock();
        state.saved_blocks = state.blocks.clone();
    }

    /// Gives each written block its contents at the last [`Self::save_blocks`], or zeros if there was none,
    /// with `probability`.
    pub fn revert_blocks(&self, probability: f64) {
        let state = &mut *self.0.lock();
        for index in Vec::from_iter(state.blocks.keys().copied()) {
            if state.random.random_bool(probability) {
                state.set_block(index, state.saved_blocks.get(&index).cloned());
            }
        }
    }

    fn run_call<T>(
        &self,
        call: impl FnOnce(&mut DiskState) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let shared = self.0.clone();
        let state = &mut *self.0.lock();
        let delay = state.faults.min_delay + state.faults.max_jitter.mul_f64(state.random.random());
        Box::pin(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            call(&mut shared.lock())
        })
    }
}

impl Disk for MemoryDisk {
    fn read_bytes(&self, offset: u64, length: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_call(move |state| state.read_bytes(offset, length))
    }

    fn write_bytes(&self, offset: u64, parts: Vec<Bytes>) -> BoxFuture<'static, io::Result<()>> {
        self.run_call(move |state| state.write_bytes(offset, &parts))
    }

    fn write_budget(&self, block: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.0.lock().budget_block = block;
        Box::pin(std::future::ready(Ok(())))
    }

    fn read_budget(&self) -> BoxFuture<'static, io::Result<Bytes>> {
        Box::pin(std::future::ready(Ok(self.0.lock().budget_block.clone())))
    }

    fn sync_writes(&self) -> BoxFuture<'static, io::Result<()>> {
        self.run_call(|state| {
            state.unsynced_blocks.clear();
            Ok(())
        })
    }
}
