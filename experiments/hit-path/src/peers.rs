//! General-purpose caches, set up in their favor: each value is a plain reference into an arena of
//! huge pages, so a read touches no reference count, and replay only reinserts that reference. They
//! keep no versions and check no LSN.

use porthold_core::PAGE_SIZE;

use crate::{Key, SLICE_BYTES, Subject, fill_page, map_rank_to_page};

type Page = &'static [u8; PAGE_SIZE];

struct Peer<C, G, I> {
    cache: C,
    get: G,
    insert: I,
}

impl<C: Sync, G: Fn(&C, u64) -> Option<Page> + Sync, I: Fn(&C, u64, Page) + Sync> Subject
    for Peer<C, G, I>
{
    fn read_keys(&self, keys: &[Key]) {
        for key in keys {
            let page = (self.get)(&self.cache, key.page.into()).expect("every page is resident");
            key.check(&page[key.get_offset()..][..SLICE_BYTES]);
        }
    }

    fn apply_commits(&self, commits: &[[u64; 4]]) {
        for &page in commits.as_flattened() {
            let image = (self.get)(&self.cache, page).expect("every page is resident");
            (self.insert)(&self.cache, page, image);
        }
    }
}

fn fill_peer<C: Sync + 'static>(
    page_count: u64,
    cache: C,
    get: impl Fn(&C, u64) -> Option<Page> + Sync + 'static,
    insert: impl Fn(&C, u64, Page) + Sync + 'static,
) -> Box<dyn Subject> {
    let arena = memmap2::MmapMut::map_anon(page_count as usize * PAGE_SIZE).expect("out of memory");
    arena.advise(memmap2::Advice::HugePage).expect("huge pages are supported");
    for (rank, image) in (0..).zip(Box::leak(Box::new(arena)).as_chunks_mut().0) {
        fill_page(map_rank_to_page(rank), image);
        insert(&cache, map_rank_to_page(rank), image);
    }
    Box::new(Peer { cache, get, insert })
}

pub fn create_peer(name: &str, page_count: u64) -> Box<dyn Subject> {
    // Spare capacity keeps uneven shards from evicting.
    let capacity = page_count as usize * 5 / 4;
    match name {
        "quick_cache" => fill_peer(
            page_count,
            quick_cache::sync::Cache::new(capacity),
            |cache, page| cache.get(&page),
            |cache, page, image| cache.insert(page, image),
        ),
        "moka" => fill_peer(
            page_count,
            moka::sync::Cache::new(capacity as u64),
            |cache, page| cache.get(&page),
            |cache, page, image| cache.insert(page, image),
        ),
        "foyer" => fill_peer(
            page_count,
            foyer_memory::CacheBuilder::new(capacity)
                .with_shards(128)
                .with_eviction_config(foyer_memory::S3FifoConfig::default())
                .build(),
            |cache: &foyer_memory::Cache<u64, Page>, page| {
                cache.get(&page).map(|entry| *entry.value())
            },
            |cache, page, image| drop(cache.insert(page, image)),
        ),
        _ => panic!("unknown cache {name:?}"),
    }
}
