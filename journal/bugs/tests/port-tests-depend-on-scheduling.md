# Two tests of the client port failed on a loaded machine

The sessions' developer found them. At a load average near 85 on 32 cores, they failed in 7 and 1 of 18 runs.

- **`sheds_the_backlog_of_one_connection_only_if_it_is_tagged`.** Other work took 20 ms of each round, and a read is rightly refused after
  25 ms of that. A scheduling delay of 5 ms made the difference. The timeout is now 1 s, and both halves send 60,000 reads. So the tagged half
  shows that the untagged backlog, which had half that length, is long enough to be shed.
- **`closes_plaintext_and_silent_clients_of_a_tls_port`.** The stall timeout of 200 ms, which the silent client needs, could close the plaintext
  client before its alert. That client now has its own server.

Both passed 30 of 30 runs afterwards, at a load average of 40 to 80.
