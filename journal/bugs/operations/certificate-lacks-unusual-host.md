# A certificate was refused for an unusual spelling of a host

- **Found by** a tester of the operator's tools.
- **Symptom:** nodes refused a certificate that `porthold credentials` had issued for a name with a final dot.
- **Cause:** hosts went into the certificate as they were written.
- **Fix:** issuing, verifying and connecting share one function, which removes the final dot, brackets and upper case. A host that no client can verify, such as `127.1`, is refused before a file is written.
- **Test:** `tests/bugs/fixed/certificate_lacks_unusual_host.py`.
- **Cost:** none.
