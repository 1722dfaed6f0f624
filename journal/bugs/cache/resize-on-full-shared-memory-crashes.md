# Shrinking a cache on a full `/dev/shm` gave `SIGBUS`

**Found by** the cache's tester, after 10 to 402 resizes under reads.

**Cause.** A reader copies an image without a pin, and validates afterwards. If a resize had punched a hole there, the copy allocated a page, which a full file system refuses.

**Fix.** Private zeros are mapped over the images before the hole is punched. Growing maps the file again, once its space is reserved.

**Test.** `a_late_reader_of_a_released_frame_allocates_no_shared_memory`. The script in `tests/bugs/manual` depends on a race, which a loaded machine hides. `pages_loaded_after_shrinking_and_growing_survive_a_restart` covers the second mapping.

**Cost.** A descriptor for each mapped part of the file.
