# Forked workers drew equal ids

- **Found by:** reading the `uuid` crate. Cargo unifies features, so any crate of an application can enable its `fast-rng`.
- **Cause:** With that feature, `Uuid::now_v7` takes its bits from a generator in the process, which a fork copies. Workers that draw in the same
  millisecond then get the same id. The second commit gets `ERR`, or with equal operations the first one's LSN, and is lost.
- **Fix:** `create_uuid_v7` asks the kernel for the bits, as the crate does by default. Ids of one millisecond are no longer ordered, which nothing used.
- **Test:** `forked_workers_draw_different_random_bits` builds with the feature. With `Uuid::now_v7`, its four workers draw only two different ids.
