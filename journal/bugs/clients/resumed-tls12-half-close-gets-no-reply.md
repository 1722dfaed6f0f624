# A resumed TLS 1.2 client that closes its side gets no reply

- **Found by:** the tester of the clients and ports.
- **Symptom:** 14 to 17 of 20 such connections were dropped with their requests unanswered.
- **Cause:** A resumed TLS 1.2 handshake has no key exchange group. So its last flight was taken for a new client's first, which is dropped if the peer has closed.
- **Fix:** A resumed handshake takes no second turn.
- **Test:** `tests/bugs/fixed/resumed_tls12_half_close_gets_no_reply.py`.
- **Cost:** None.
