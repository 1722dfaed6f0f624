# The Rust client sent its token in clear

The upgrade tester found it. With a credentials directory that lacked `ca.crt`, a proxy saw the read-write token 13 to 15 times in 2 s.

**Cause.** `Credentials::load_from_directory` took a missing file for a cluster without TLS. The guard against that was in one caller, `porthold-embed`.

**Fix.** The guard is in `Credentials`. `load_without_tls` is the only way to load a token for a plain connection without a cluster file.

**Test.** `a_missing_authority_does_not_turn_tls_off`.

**Cost.** A program that relied on the missing file must call `load_without_tls`.
