"""Builds C programs that attach to a compute node."""

import os
import subprocess
from pathlib import Path

from cluster import BINARY


def build_reader(name, output_directory):
    """Compiles support/`name`.c with the library beside `porthold`, and returns the program's path."""
    program = os.path.join(output_directory, name)
    source = Path(__file__).with_name(f"{name}.c")
    include_directory = Path(os.environ["PORTHOLD_SOURCE"], "include")
    library = Path(BINARY).with_name("libporthold_ffi.a")
    subprocess.run(["cc", "-O2", "-I", include_directory, "-o", program, source, library, "-lm"], check=True)
    return program
