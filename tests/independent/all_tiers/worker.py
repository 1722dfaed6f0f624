"""The entry point of a client process, which `WorkerPool` starts."""

import faulthandler
import importlib
import sys
from pathlib import Path

from worker_context import WorkerContext

faulthandler.enable()
directory, workload_name, phase, seed, name, function_name, interface, index = sys.argv[1:]
workload = importlib.import_module(f"{workload_name}_workload")
context = WorkerContext(Path(directory), phase, seed, name, interface)
getattr(workload, function_name)(context, int(index))
