# A silent IPv6 address hid the IPv4 address

- **Found by** a check of other systems' bug reports.
- **Cause:** a name's addresses were tried in turn, and the first took the whole timeout.
- **Fix:** the next address, of the other family, is tried after 250 ms. The last one that answered goes first.
- **Test:** `tests/bugs/fixed/no_ipv4_fallback.py`.
- **Cost:** none.
