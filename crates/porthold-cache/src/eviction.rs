//! The eviction policy: S3-FIFO.
//!
//! A hit only increments the frame's saturating usage count. New pages enter a small probation
//! queue, which filters out scans. Pages read again there, or seen again soon after eviction, move
//! to the protected queue, which is a CLOCK.

use std::collections::VecDeque;

use porthold_core::PageId;

use crate::frames::FrameId;
use crate::hash::{hash_page, hash_to_index};

const PROBATION_DIVISOR: usize = 10;

/// What the policy reads and writes in a frame. Readers increment the usage concurrently.
pub(crate) trait FrameUsage {
    fn get_page(&self, frame: FrameId) -> PageId;
    fn get_usage(&self, frame: FrameId) -> u8;
    fn set_usage(&self, frame: FrameId, usage: u8);
}

/// A queue entry. It is obsolete once the frame's ticket has changed.
#[derive(Clone, Copy)]
struct Entry {
    frame: FrameId,
    ticket: u32,
}

#[derive(Default)]
pub(crate) struct EvictionPolicy {
    probation: VecDeque<Entry>,
    protected: VecDeque<Entry>,
    tickets: Vec<u32>,
    obsolete_count: usize,
    /// Fingerprints of pages recently evicted from probation, direct-mapped.
    ghosts: Vec<u32>,
    probation_limit: usize,
}

impl EvictionPolicy {
    pub(crate) fn set_capacity(&mut self, frame_count: usize) {
        self.probation_limit = frame_count / PROBATION_DIVISOR;
        self.ghosts = vec![0; frame_count.max(1)];
        // Growing a queue later would copy it under the cache's lock.
        self.probation.reserve(frame_count.saturating_sub(self.probation.len()));
        self.protected.reserve(frame_count.saturating_sub(self.protected.len()));
        self.tickets.reserve(frame_count.saturating_sub(self.tickets.len()));
    }

    fn create_entry(&mut self, frame: FrameId) -> Entry {
        let index = frame.0 as usize;
        if index >= self.tickets.len() {
            self.tickets.resize(index + 1, 0);
        }
        Entry { frame, ticket: self.tickets[index] }
    }

    fn get_ghost(&mut self, page: PageId) -> (&mut u32, u32) {
        let index = hash_to_index(page, self.ghosts.len());
        (&mut self.ghosts[index], hash_page(page) as u32 ^ 0x8000_0000)
    }

    /// Tracks a frame that now holds `page`.
    pub(crate) fn insert(&mut self, frame: FrameId, page: PageId) {
        let entry = self.create_entry(frame);
        let (ghost, fingerprint) = self.get_ghost(page);
        if *ghost == fingerprint {
            *ghost = 0;
            self.protected.push_back(entry);
        } else {
            self.probation.push_back(entry);
        }
    }

    /// Tracks a frame whose page is known to be in repeated use.
    pub(crate) fn insert_protected(&mut self, frame: FrameId) {
        let entry = self.create_entry(frame);
        self.protected.push_back(entry);
    }

    /// Stops tracking a frame.
    pub(crate) fn remove(&mut self, frame: FrameId) {
        let ticket = &mut self.tickets[frame.0 as usize];
        *ticket = ticket.wrapping_add(1);
        self.obsolete_count += 1;
        if self.obsolete_count > (self.probation.len() + self.protected.len()) / 4 {
            for queue in [&mut self.probation, &mut self.protected] {
                queue.retain(|entry| self.tickets[entry.frame.0 as usize] == entry.ticket);
            }
            self.obsolete_count = 0;
        }
    }

    /// Chooses a frame to evict and stops tracking it.
    pub(crate) fn evict(&mut self, frames: &impl FrameUsage) -> Option<FrameId> {
        // Bounds the time under the lock when every frame is in use.
        let mut reprieves_left = 512;
        loop {
            let is_probation =
                self.probation.len() > self.probation_limit || self.protected.is_empty();
            let entry = match (is_probation, reprieves_left) {
                // The newest page is less proven than the next of a long run of used ones.
                (true, 0) => self.probation.pop_back(),
                (true, _) => self.probation.pop_front(),
                (false, _) => self.protected.pop_front(),
            }?;
            if self.tickets[entry.frame.0 as usize] != entry.ticket {
                self.obsolete_count -= 1;
                continue;
            }
            let usage = frames.get_usage(entry.frame);
            if usage > 0 && reprieves_left > 0 {
                reprieves_left -= 1;
                frames.set_usage(entry.frame, usage - 1);
                self.protected.push_back(entry);
                continue;
            }
            if is_probation {
                let (ghost, fingerprint) = self.get_ghost(frames.get_page(entry.frame));
                *ghost = fingerprint;
            }
            return Some(entry.frame);
        }
    }
}
