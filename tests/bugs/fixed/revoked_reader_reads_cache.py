"""After a finished rotation, a reader with the old token reads no cached page, and then unmaps the cache."""

from ctypes import byref, c_int64, c_size_t, c_uint64
from pathlib import Path

import support
from cluster import wait_until
from reader_support import load_library
from revoked_reader_support import PAGE, create_revoked_reader

UNAUTHORIZED = 10


def read_page():
    return load_library().porthold_read_page(reader, snapshot, c_uint64(PAGE), c_size_t(0), byref(c_int64()), c_size_t(8), None)


with create_revoked_reader() as (_, reader, snapshot):
    is_refused = wait_until(lambda: read_page() == UNAUTHORIZED, 30) is not None
    is_mapped = "/dev/shm/porthold-" in Path("/proc/self/maps").read_text()
    support.exit_with_result(is_refused and not is_mapped, f"expected: a refusal, and no mapping; actual: {is_refused=} {is_mapped=}")
