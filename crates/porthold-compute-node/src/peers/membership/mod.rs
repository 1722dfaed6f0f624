//! Each compute's view of the ready replicas, with no coordinator. See `journal/design/handover.md`.
//!
//! A compute **watches** every other one: it connects to its admin port, names itself, and then
//! receives announcements of its state. So an added replica is discovered by all that it watches.

mod connections;
mod directory;
mod hot_lists;
mod list_chunks;
mod messages;
mod view;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use porthold_config::NodeConfig;
use porthold_core::DatabaseIdentity;
use porthold_core::metrics::Registry;
use porthold_net::Transport;
use porthold_server::NodeContext;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::directory::Directory;
pub(crate) use self::hot_lists::HotList;
use self::hot_lists::HotLists;
#[cfg(test)]
pub(crate) use self::view::create_view;
pub(crate) use self::view::{Member, MemberState, View};

pub(crate) struct Membership {
    identity: DatabaseIdentity,
    transport: Transport,
    /// False without `peer_reads`: this compute then serves no peer and loads no hot list.
    can_own_pages: bool,
    created_at: Instant,
    directory: Mutex<Directory>,
    /// Replaced under the lock of `directory`.
    view: ArcSwap<View>,
    /// Whether `view` has this compute and another member.
    has_peers: AtomicBool,
    /// Whether this process has neither restored its cache nor finished a warming.
    has_cold_cache: AtomicBool,
    /// Notifies of each change of `view` or of the known computes.
    changes: watch::Sender<()>,
    /// Notifies with the index of each compute that connects to this one.
    new_watchers: tokio::sync::broadcast::Sender<usize>,
    pub(crate) hot_lists: HotLists,
}

/// A watch that misses a notification of `new_watchers` connects after its delay instead.
const NEW_WATCHER_QUEUE_LENGTH: usize = 256;

impl Membership {
    /// Creates the membership of the compute of `context`. It has no members until it [runs](Self::run).
    pub(crate) fn new(context: &NodeContext) -> Arc<Self> {
        Arc::new(Self {
            identity: context.cluster.get_identity(),
            transport: context.transport.clone_without_redirects(),
            can_own_pages: context.cluster.settings.peer_reads,
            created_at: Instant::now(),
            directory: Mutex::new(Directory::new(&context.cluster.nodes, &context.node)),
            view: ArcSwap::default(),
            has_peers: AtomicBool::new(false),
            has_cold_cache: AtomicBool::new(true),
            changes: watch::Sender::default(),
            new_watchers: tokio::sync::broadcast::Sender::new(NEW_WATCHER_QUEUE_LENGTH),
            hot_lists: HotLists::default(),
        })
    }

    /// Returns the current view, without a lock or a write to memory that threads share.
    #[inline]
    pub(crate) fn get_view(&self) -> Guard<Arc<View>> {
        self.view.load()
    }

    /// Returns whether this compute is one of several members. Unlike [`Self::get_view`], it costs no fence.
    #[inline]
    pub(crate) fn has_peers(&self) -> bool {
        self.has_peers.load(Relaxed)
    }

    /// Returns whether this replica has just started cold, together with most of the others.
    #[inline]
    pub(crate) fn is_cold_start(&self) -> bool {
        self.has_cold_cache.load(Relaxed) && self.get_view().is_fleet_joining
    }

    /// Records that the cache has its pages, so that no later warming is a cold start.
    pub(crate) fn record_warm_cache(&self) {
        self.has_cold_cache.store(false, Relaxed);
    }

    /// Returns a receiver that is notified after each change of the view or of the known computes.
    /// While it is borrowed, as in the closure of `wait_for`, only the view may be read.
    pub(crate) fn subscribe(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns the computes of the cluster file, and those that were discovered.
    pub(crate) fn list_computes(&self) -> Vec<NodeConfig> {
        self.directory.lock().list_computes()
    }

    /// Returns the computes that are connected and not silent.
    pub(crate) fn list_running_computes(&self) -> Vec<NodeConfig> {
        self.directory.lock().list_running_computes()
    }

    /// Applies the nodes of the cluster file after a reload.
    pub(crate) fn set_nodes(&self, nodes: &[NodeConfig]) {
        self.update_directory(|directory| directory.set_file_nodes(nodes));
    }

    pub(crate) fn get_local_state(&self) -> MemberState {
        self.get_view().get_local_state()
    }

    /// Replaces the state that this compute announces by the result of `update`. Without `peer_reads`
    /// it stays [`MemberState::Absent`].
    pub(crate) fn update_local_state(&self, update: impl FnOnce(MemberState) -> MemberState) {
        let mut directory = self.directory.lock();
        let index = directory.local_index;
        let mut state = MemberState::Absent;
        if self.can_own_pages {
            state = update(directory.get_state(index));
        }
        if directory.record_state(index, state, Instant::now()) {
            self.publish_view(&directory);
        }
    }

    /// Makes this replica ready, if it is warming.
    pub(crate) fn finish_warming(&self) {
        use MemberState::{Ready, Warming};
        self.record_warm_cache();
        self.update_local_state(|state| if state == Warming { Ready } else { state });
    }

    fn record_state(&self, index: usize, state: MemberState) {
        let mut directory = self.directory.lock();
        if directory.record_state(index, state, Instant::now()) {
            self.publish_view(&directory);
        }
    }

    /// Runs `update`, and publishes the result if it differs.
    fn update_directory<T>(&self, update: impl FnOnce(&mut Directory) -> T) -> T {
        let describe = |it: &Directory| (it.list_members(), it.list_computes(), it.list_targets());
        let mut directory = self.directory.lock();
        let old_description = describe(&directory);
        let result = update(&mut directory);
        if describe(&directory) != old_description {
            self.publish_view(&directory);
        }
        result
    }

    fn publish_view(&self, directory: &Directory) {
        let members = directory.list_members();
        let has_peers = members.len() > 1 && members.iter().any(|member| member.is_local);
        self.view.store(Arc::new(View::new(members)));
        self.has_peers.store(has_peers, Relaxed);
        self.changes.send_replace(());
    }

    /// Watches each known compute, at its current address. Runs until it is cancelled.
    pub(crate) async fn run(self: Arc<Self>) {
        let mut changes = self.subscribe();
        let mut tasks = JoinSet::new();
        let mut watches: HashMap<(usize, String), tokio::task::AbortHandle> = HashMap::new();
        loop {
            let targets = self.directory.lock().list_targets();
            for ((index, _), task) in watches.extract_if(|target, _| !targets.contains(target)) {
                task.abort();
                self.update_directory(|directory| directory.record_failure(index, Instant::now()));
            }
            for target in targets {
                watches.entry(target).or_insert_with_key(|(index, address)| {
                    tasks.spawn(self.clone().watch_compute(*index, address.clone()))
                });
            }
            while tasks.try_join_next().is_some() {}
            changes.changed().await.expect("the sender is in self");
        }
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        let view = self.get_view();
        let owners = view.list_members().iter().filter(|member| member.state.is_current());
        registry.add_gauge("fleet_owners", "Replicas that own pages.", owners.count());
    }
}
