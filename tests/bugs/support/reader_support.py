"""Attaches to a compute node, from a C program or through ctypes."""

import ctypes
import functools
import os
import subprocess
from ctypes import byref, c_char_p, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

from cluster import BINARY

POSITION_MIN, POSITION_LATEST = 0, 1


class AttachOptions(ctypes.Structure):
    _fields_ = [("token", c_char_p), ("timeout_ms", c_uint32), ("attach_timeout_ms", c_uint32)]


def build_reader(name, output_directory):
    """Compiles support/`name`.c with the library beside `porthold`, and returns the program's path."""
    program = os.path.join(output_directory, name)
    source = Path(__file__).with_name(f"{name}.c")
    include_directory = Path(os.environ["PORTHOLD_SOURCE"], "include")
    library = Path(BINARY).with_name("libporthold_ffi.a")
    subprocess.run(["cc", "-O2", "-I", include_directory, "-o", program, source, library, "-lm"], check=True)
    return program


@functools.cache
def load_library():
    return ctypes.CDLL(str(Path(BINARY).with_name("libporthold_ffi.so")))


def attach_reader(cluster_file, node_name, timeout_ms=10_000):
    """Returns the reader, or None after an error."""
    reader, options = c_void_p(), AttachOptions(None, timeout_ms, timeout_ms)
    load_library().porthold_attach(os.fsencode(cluster_file), node_name.encode(), byref(options), byref(reader))
    return reader if reader else None


def read_balance(reader, page=1, position=POSITION_LATEST, session=None):
    """Returns the i64 at offset 0 of `page`, or None after an error. `session` is a c_uint64."""
    library, snapshot, balance = load_library(), c_uint64(), c_int64()
    session_pointer = None if session is None else byref(session)
    if library.porthold_take_snapshot(reader, session_pointer, position, c_uint64(0), byref(snapshot)):
        return None
    status = library.porthold_read_page(reader, snapshot, c_uint64(page), c_size_t(0), byref(balance), c_size_t(8), None)
    return None if status else balance.value


def try_read_balance(cluster_file, node_name, timeout_ms=10_000):
    """As `read_balance`, with a new reader."""
    reader = attach_reader(cluster_file, node_name, timeout_ms)
    balance = read_balance(reader) if reader else None
    load_library().porthold_detach(reader)
    return balance
