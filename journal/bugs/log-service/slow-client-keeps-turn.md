# A slow client delays the large replies of others

- **Found by:** a review of the ports' memory budgets.
- **Symptom:** Building a page set takes 24 of the read-only token's 32 MiB of turns. So one reply of over 8 MiB on a slow link delayed every other.
- **Cause:** A built reply kept its turn until it was sent.
- **Fix:** In part. The reply moves to the share's ordinary charges if those stay under half of the limit. Slow clients that hold more than that still delay the others.
  Closing them would keep a compute on a slow link from ever starting, and a file for each reply was not built.
- **Test:** Rust `unsent_large_reply_delays_no_other_while_the_share_has_room`. `unsent_large_replies_that_fill_half_of_the_share_delay_no_other` is expected to fail.
- **Cost:** A moved reply makes its connection the first to close if the share then fills.
