"""Builds the SQLite extension with Cargo, and adds it to the wheel."""

import json
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

LIBRARY_NAME = "libporthold_sqlite.so"
# `--workspace` selects the features of the workspace's release build, whose files are then reused.
BUILD_COMMAND = ["cargo", "build", "--release", "--locked", "--workspace", "--lib"]


class ExtensionBuildHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        is_source_distribution = (root / "PKG-INFO").exists()
        workspace_directory = root / "workspace" if is_source_distribution else root.parent
        command = [*BUILD_COMMAND, "--message-format=json-render-diagnostics"]
        output = subprocess.check_output(command, cwd=workspace_directory, text=True)
        messages = map(json.loads, output.splitlines())
        paths = [path for message in messages for path in message.get("filenames", [])]
        (library_path,) = (path for path in paths if Path(path).name == LIBRARY_NAME)

        build_data["force_include"][library_path] = f"porthold/{LIBRARY_NAME}"
        build_data["pure_python"] = False
        # The library calls SQLite and not Python, so one wheel suits every version of Python.
        build_data["tag"] = f"py3-none-{sysconfig.get_platform().replace('-', '_')}"
