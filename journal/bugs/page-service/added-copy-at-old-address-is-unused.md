# Computes do not use a page copy at the former address of a moved node

- **Found by:** the runbooks' tester.
- **Promise:** After `SIGHUP`, computes read from an added page copy, and a miss needs only one copy of its shard.
- **Symptom:** `page-0` was replaced at a new address, and its repaired machine was then added as `page-2`. `status` showed that copy as `running`,
  but once the other two stopped, misses got `TIMEOUT waiting_on=page-0`.
- **Cause:** `reload_addresses` keys the transport's redirects by the address that each node had when the process started. `ReadClient::add_node`
  dials through that transport, so the connection for `page-2` goes to the new address of `page-0`.
- **Fix:** An added node is dialed without redirects, since it is added again whenever its address changes. Every other user of the
  transport dials an initial address.
- **Cost:** None.
- **Test:** `tests/bugs/fixed/added_copy_at_old_address_is_unused.py`.
