"""An interrupted copy of a token file must neither make a short token valid, nor revoke a token that is in use."""

from pathlib import Path

import support
from cluster import Cluster, Connection, wait_until


def is_accepted(token):
    try:
        Connection(nodes.endpoints["primary"]._replace(token=token)).close()
    except ConnectionError:
        return False
    return True


def is_refused(name, text):
    """Returns whether the primary reports `text` in the file `name` as invalid, and keeps its tokens."""
    path = directory / name
    original = path.read_text()
    path.write_text(text)
    is_reported = wait_until(lambda: nodes.get_metrics("primary").get("credentials_are_invalid"), 10) is not None
    result = is_reported and all(map(is_accepted, tokens))
    path.write_text(original)
    assert wait_until(lambda: nodes.get_metrics("primary").get("credentials_are_invalid") == 0, 10) is not None
    return result


with Cluster("--replicas", 0, "--shards", 1, "--secure").create() as nodes:
    directory = Path(nodes.directory, "credentials")
    nodes.check_command("credentials", "--rotate", "prepare")
    lines = (directory / "accepted.tokens").read_text().splitlines(keepends=True)
    tokens = [line.split()[1] for line in lines if line.startswith("read-")]
    assert wait_until(lambda: all(map(is_accepted, tokens)), 10) is not None
    cases = [("read-write.token", nodes.token[:length]) for length in (16, 32)]
    cases += [("accepted.tokens", text) for text in ("", "".join(lines[:2]), "".join(lines)[:-30])]
    accepted = [(name, len(text)) for name, text in cases if not is_refused(name, text)]
support.exit_with_result(not accepted, f"truncated files that were accepted: {accepted}")
