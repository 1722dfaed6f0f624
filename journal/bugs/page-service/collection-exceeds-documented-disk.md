# A collection did not fit on a disk of the documented size

**Found by** the page service's developer, when the set-up of `rebuild_exceeds_documented_disk` filled its disk once. Overwriting 256 MiB of data at 16 MiB/s then did so in one of two runs.

**Cause.** A collection began at twice the data and wrote the data once more, which is the whole disk if the history is small. Flushes took the rest while it ran.

**Fix.** A collection starts early if its output is about not to fit. While it runs, flushes and other merges leave it that space.

**Test.** `collects_early_only_if_the_output_is_about_not_to_fit`, `ingest_pauses_before_it_takes_the_space_of_a_running_collection`, and `tests/bugs/manual/collection_exceeds_documented_disk.py`.

**Cost.** On a tight disk, ingest can pause until a collection ends.
