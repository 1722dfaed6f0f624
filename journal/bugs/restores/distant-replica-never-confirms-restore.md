# A distant replica behind proxies never confirmed the log's restore

- **Found by** CI. It is a regression of [the fix for a copy's primary](copy-primary-fences-original.md).
- **Symptom:** At a round trip of 650 ms, a replica was still `LOADING` after 16 s in 2 of 9 runs.
- **Cause:** The refused call and the query of the nodes' restores shared one attempt's 2 s. Each took 1.3 s, so the timeout discarded the query.
- **Fix:** The query is a task, which outlives the attempt. With that alone, 12 of 24 starts took over 10 s.
  So the query also starts once a first call has taken 400 ms, and a slow attempt leaves the second call to the next.
- **Cost:** Three more connections for each such query.
- **Test:** `tests/bugs/fixed/distant_replica_never_serves.py`, unchanged.
