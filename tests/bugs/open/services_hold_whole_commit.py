"""Page and log nodes hold a whole commit of 700 MB, which alone exceeds their documented memory.

With --control the same rows are overwritten in 70 transactions.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--larger")
path = Path(__file__).parents[1] / "manual/large_commit_exceeds_service_memory.py"
runpy.run_path(str(path), run_name="__main__")
