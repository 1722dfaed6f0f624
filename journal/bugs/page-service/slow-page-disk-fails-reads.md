# One page copy with a slow disk failed reads

- **Found by** the requests' tester, as a lead. With half of one copy's disk reads delayed by 4 s, 5 of 134 reads of 512 pages timed out after 3 s,
  although the other copy was healthy. Reads of 64 pages did not fail in that case.
- **Cause:** the copy still sent heartbeats and cached pages, so it was never silent. Only hedges could move its fetches, and a burst has more
  than their budget. Its latency was then forgotten, or lowered by probes that hit its cache, and it got the next burst.
- **Fix:** a fetch that a slow copy has held for the other copy's silence timeout moves without a budget.
- **Cost:** such a fetch is sent twice. One whose timeout is under 400 ms still depends on the budget, as with a silent copy.
- **Tests:** `moves_stalled_requests_to_a_fast_server_without_a_budget`, and `tests/bugs/manual/slow_page_disk_fails_reads.py`.
