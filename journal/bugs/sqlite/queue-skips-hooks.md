# A queued script skipped its caller's hooks, and could miss a replaced collation

- **Found by:** A review of the manual's caveats.
- **Symptom:** A script committed although the caller's commit hook refused it. With a `NOCASE` that differed from the built-in one only outside 21 sample strings, it changed the wrong rows.
- **Cause:** SQLite's interface can replace a hook or a collation, but returns neither, and neither shows in the bytecode.
- **Fix:** `private_state/` reads them from the connection's structure. It locates each field once, by setting it on a scratch connection, so no offset is compiled in. A connection with a commit, rollback or update hook runs its scripts itself, as does every connection if those fields are not found. Collations are compared by their functions' addresses. That follows pointers, so it is limited to versions before 3.56, and later ones use the samples until their source is compared.
- **Test:** Three tests in `tests/vfs/script_state.rs`, on SQLite 3.55, and `tests/bugs/fixed/queue_skips_hooks.py`, on 3.40.
- **Cost:** A connection with a hook gets no group commit.

| Rejected | Why |
|---|---|
| Run the hook through a write to `temp` before queueing | It runs before the script's changes, and the update hook still does not |
| An own commit for every use of `NOCASE` or `RTRIM` | Ordinary scripts would lose group commit |

The first fix missed the pre-update hook, on which the session extension builds its changesets. An extension cannot set it, so it is
located from the WAL hook, which follows it in the structure.
