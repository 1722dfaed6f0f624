//! The hot lists that membership connections carry between this compute and the others.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The pages that one replica owns and another may have to take over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HotList {
    /// Random, and not 0.
    pub(crate) id: u64,
    /// Whether the sender saw the receiver warming, and so included the pages that move to it.
    pub(crate) is_for_warming: bool,
    /// As [`encode_list`](crate::prewarm::list::encode_list) returns them.
    pub(crate) bytes: Bytes,
}

/// What this compute has to tell another.
#[derive(Clone, Default)]
pub(super) struct Outbox {
    pub list: Option<HotList>,
    /// The id of the other's last list that this compute has loaded, or 0.
    pub loaded_list_id: u64,
}

/// What another compute has told this one.
#[derive(Default)]
struct Inbox {
    list: Option<HotList>,
    loaded_list_id: u64,
    max_list_pages: usize,
}

/// Computes are named by [`Member::index`](super::Member::index).
#[derive(Default)]
pub(crate) struct HotLists {
    outboxes: Mutex<BTreeMap<usize, watch::Sender<Outbox>>>,
    inboxes: Mutex<BTreeMap<usize, Inbox>>,
    arrivals: watch::Sender<()>,
    max_received_pages: AtomicUsize,
}

impl HotLists {
    /// Sets the most pages that a list for this compute may have. It is announced to the senders.
    pub(crate) fn set_max_received_pages(&self, page_count: usize) {
        self.max_received_pages.store(page_count, Relaxed);
    }

    pub(super) fn get_max_received_pages(&self) -> usize {
        self.max_received_pages.load(Relaxed)
    }

    /// Returns the most pages that a list for compute `index` may have.
    pub(crate) fn get_max_sent_pages(&self, index: usize) -> usize {
        self.inboxes.lock().get(&index).map_or(0, |inbox| inbox.max_list_pages)
    }

    pub(super) fn record_max_sent_pages(&self, index: usize, page_count: usize) {
        self.inboxes.lock().entry(index).or_default().max_list_pages = page_count;
    }

    /// Sends each of `lists` to its compute, and withdraws the lists of all others.
    pub(crate) fn publish_lists(&self, mut lists: BTreeMap<usize, HotList>) {
        let mut outboxes = self.outboxes.lock();
        for &index in lists.keys() {
            outboxes.entry(index).or_default();
        }
        for (index, outbox) in outboxes.iter() {
            outbox.send_modify(|outbox| outbox.list = lists.remove(index));
        }
    }

    /// Tells compute `index` that its list with `list_id` is loaded.
    pub(crate) fn acknowledge_list(&self, index: usize, list_id: u64) {
        let mut outboxes = self.outboxes.lock();
        outboxes.entry(index).or_default().send_modify(|outbox| outbox.loaded_list_id = list_id);
    }

    /// Returns whether compute `index` has loaded the list with `list_id`.
    pub(crate) fn is_acknowledged(&self, index: usize, list_id: u64) -> bool {
        self.inboxes.lock().get(&index).is_some_and(|inbox| inbox.loaded_list_id == list_id)
    }

    /// Returns the last list of each compute.
    pub(crate) fn list_received(&self) -> Vec<(usize, HotList)> {
        let inboxes = self.inboxes.lock();
        inboxes.iter().filter_map(|(&index, inbox)| Some((index, inbox.list.clone()?))).collect()
    }

    /// Frees the last list of compute `index`.
    pub(crate) fn discard_received(&self, index: usize) {
        self.inboxes.lock().entry(index).or_default().list = None;
    }

    /// Returns a receiver that is notified of each list and each acknowledgement.
    pub(crate) fn subscribe(&self) -> watch::Receiver<()> {
        self.arrivals.subscribe()
    }

    pub(super) fn subscribe_outbox(&self, index: usize) -> watch::Receiver<Outbox> {
        self.outboxes.lock().entry(index).or_default().subscribe()
    }

    pub(super) fn record_list(&self, index: usize, list: HotList) {
        self.inboxes.lock().entry(index).or_default().list = Some(list);
        self.arrivals.send_replace(());
    }

    pub(super) fn record_acknowledgement(&self, index: usize, list_id: u64) {
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(index).or_default();
        if inbox.loaded_list_id != list_id {
            inbox.loaded_list_id = list_id;
            drop(inboxes);
            self.arrivals.send_replace(());
        }
    }
}
