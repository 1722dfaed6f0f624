# A large discard stopped the SSD tier's reads

- **Found by:** A tester, by reading.
- **Symptom:** Not measured. A tier of 1 TB has 100 million slots, and each long discard scanned them all with no yield.
- **Cause:** The store applied discards synchronously, on the thread that serves its reads.
- **Fix:** The discards of a batch share one scan, which yields after about 1,000 removals or 32,768 slots. It runs before the position advances, which is safe because a store may lack any page.
- **Test:** `large_discard_removes_a_bounded_number_of_pages_between_two_yields` in `porthold-ssd`.
- **Cost:** None measured.
