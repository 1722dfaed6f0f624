"""After a finished rotation, a process that attached with the old token finds later commits in its own memory.

It does not call the library, which would refuse the read and unmap the cache.
"""

import ctypes
from pathlib import Path

import support
from revoked_reader_support import PAGE, create_revoked_reader

SECRET = 0x5EC2_E75E_C2E7_5EC2


def read_mappings():
    for line in Path("/proc/self/maps").read_text().splitlines():
        if "/dev/shm/porthold-" in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            yield ctypes.string_at(start, end - start)


with create_revoked_reader() as (connection, _, _):
    lsn = connection.check_call("TXN.COMMIT", "secret", "TIMEOUT", 30_000, "ADD", PAGE, 0, SECRET)
    connection.check_call("PAGE.READ", "MIN", lsn, "TIMEOUT", 30_000, PAGE, 0, 8)
    is_visible = any(SECRET.to_bytes(8, "little") in mapping for mapping in read_mappings())
    support.exit_with_result(not is_visible, f"expected: the commit is not visible; actual: {is_visible=}")
