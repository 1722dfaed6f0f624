"""As marked_copy_disk_stops_original, for a disk that was saved from a copy that 0.4.0 marked."""

import runpy
import sys
from pathlib import Path

import copy_disk_support
from old_copy_support import remove_disk_incarnation

install_disk_of_copy = copy_disk_support.install_disk_of_copy


def install_old_disk(original, copy):
    install_disk_of_copy(original, copy)
    if "--control" not in sys.argv:
        remove_disk_incarnation(original, "log-2")


copy_disk_support.install_disk_of_copy = install_old_disk
runpy.run_path(str(Path(__file__).parents[1] / "fixed/marked_copy_disk_stops_original.py"))
