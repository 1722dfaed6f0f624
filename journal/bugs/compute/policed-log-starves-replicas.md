# A policed log link makes replicas stale (open)

- **Found by:** the author of the log's flow control, by reasoning ([log-flow-control.md](../../design/log-flow-control.md#left)). It has since been shown on real processes.
- **Promise:** If a log link cannot feed two subscribers, commits slow instead of replicas going stale.
- **Symptom:** With 1 MB/s and a queue of 4 kB on each log node's link, a `MIN` read timed out on a replica after 36 s.
  A first script failed at any rate, because a packet with segmentation offload exceeded that queue.
- **Cause:** Probably that flow control needs delayed heartbeats as its second signal, and such a link drops packets instead. It was not traced.
- **Open,** with no attempt. Retransmissions on the heartbeats' connection could be that signal. Fair queueing was not tried, since the machine refused `fq_codel`.
- **Test:** `tests/bugs/open/policed_log_starves_replicas.py` is expected to fail.
