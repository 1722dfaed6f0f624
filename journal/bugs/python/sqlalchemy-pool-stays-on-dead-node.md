# SQLAlchemy's pool stayed on a dead node

- **Found by:** The Django tester.
- **Symptom:** After a failover, every pooled connection failed while a new one worked.
- **Cause:** SQLAlchemy takes no I/O error for a disconnect.
- **Fix:** `connect` registers a checkout listener, with the test that Django's engine uses between requests.
- **Test:** `tests/bugs/fixed/sqlalchemy_pool_stays_on_dead_node.py`.
- **Cost:** Each checkout reads the cluster file, and binds a socket for each local node. Not measured.
