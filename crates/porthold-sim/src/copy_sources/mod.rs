//! The copy sources of a node, built only on the cache's public interface.

mod faulty;
mod observed;
mod ssd;

use std::sync::Arc;

use porthold_cache::{CacheObserver, CopySource};

use self::faulty::FaultyCopies;
use self::observed::ObservedCopies;
pub(crate) use self::ssd::{Disks, start_ssd_tier};
use crate::world::World;

#[derive(Default)]
pub(crate) struct CacheTiers {
    pub sources: Vec<Arc<dyn CopySource>>,
    pub observers: Vec<Arc<dyn CacheObserver>>,
}

impl CacheTiers {
    /// Chooses the tiers of a node, whose engine `counts_records` or not. Must be called inside the runtime
    /// of its process.
    pub fn draw(world: &Arc<World>, counts_records: bool) -> Self {
        let mut tiers = Self::default();
        if !world.parameters.has_copy_sources {
            return tiers;
        }
        if world.context.draw_bool(0.6) {
            let observed = Arc::new(ObservedCopies::new(world.context.clone()));
            tiers.sources.push(observed.clone());
            tiers.observers.push(observed);
        }
        if world.context.draw_bool(0.8) {
            tiers.sources.push(Arc::new(FaultyCopies::new(world.clone(), counts_records)));
        }
        tiers
    }
}
