"""Builds the Rust programs that lie beside this file against the checkout PORTHOLD_SOURCE."""

import collections
import os
import shutil
import subprocess

Call = collections.namedtuple("Call", "start_ms duration_ms primary_name result")


def build_driver(directory, name="clients_driver", crates=("porthold-client",)):
    """Returns the path of program `name`. Set CARGO_TARGET_DIR to reuse an earlier build."""
    source = os.path.abspath(os.environ["PORTHOLD_SOURCE"])
    package = os.path.join(directory, name)
    os.makedirs(f"{package}/src")
    shutil.copy(
        os.path.join(os.path.dirname(os.path.abspath(__file__)), f"{name}.rs"),
        f"{package}/src/main.rs",
    )
    shutil.copy(f"{source}/Cargo.lock", package)
    with open(f"{package}/Cargo.toml", "w") as file:
        file.write(
            f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n[workspace]\n[dependencies]\n'
            'tokio = { version = "1", features = ["macros", "rt", "time"] }\n'
        )
        file.writelines(f'{crate} = {{ path = "{source}/crates/{crate}" }}\n' for crate in crates)
    target = os.environ.get("CARGO_TARGET_DIR", f"{package}/target")
    subprocess.run(
        ["cargo", "build", "--quiet", "--release", "--target-dir", target],
        cwd=package,
        check=True,
    )
    return shutil.copy(f"{target}/release/{name}", f"{package}/program")


def parse_calls(text):
    rows = [line.split(" ", 3) for line in text.splitlines() if line[:1].isdigit()]
    return sorted(
        Call(int(start), int(duration), primary, result)
        for start, duration, primary, result in rows
    )
