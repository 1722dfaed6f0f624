# A compute of a lost history gave a retryable error

- **Found by** the SQLite and embedding tester: after a restore, every call returned `Unavailable`, which the manual says to retry.
- **Cause.** The readiness check wrapped the recorded `Diverged`, so that the client port would answer `LOADING`.
- **Fix.** The compute returns `Diverged`, and the port converts it. After the caller's own `shut_down`, calls still return `Unavailable`.
- **Test.** The `divergence` module of `porthold-compute`, which required the old error.
- **Cost.** None.
