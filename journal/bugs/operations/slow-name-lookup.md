# Slow name lookups kept nodes from connecting

- **Found by** a check of other systems' bug reports: with lookups of 2 s, no restarted node became ready.
- **Cause:** each attempt looked the name up again, inside its timeout of 1 s, and dropped the result.
- **Fix:** a lookup outlives its attempt. Each connection still starts one, but uses the previous result once it has run for 100 ms. Commands look a name up before their timeout starts.
- **Test:** `tests/bugs/fixed/slow_name_lookup.py`.
- **Cost:** with a slow resolver, connections use a name's old address for the duration of one more lookup.
