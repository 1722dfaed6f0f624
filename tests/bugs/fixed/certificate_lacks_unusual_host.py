"""`porthold credentials` must issue a certificate that nodes and clients accept, however a host is spelled."""

import re
import ssl
from pathlib import Path

import support
from cluster import Cluster

with Cluster("--replicas", 0, "--shards", 1, "--secure") as nodes:
    support.replace_file("/etc/hosts", nodes.directory, "127.0.0.1 localhost upper.test db.test db.test.\n")
    text = Path(nodes.file).read_text()
    spellings = iter(["Upper.Test", "db.test.", "[::ffff:127.0.0.1]", "[0:0:0:0:0:FFFF:7F00:1]"] * 10)
    Path(nodes.file).write_text(re.sub(r'(?m)^address = "127\.0\.0\.1', lambda _: f'address = "{next(spellings)}', text))
    nodes.check_command("credentials", "--hosts", "LB.Example.,[2001:DB8::1],*.pool.example")
    certificate = ssl._ssl._test_decode_cert(f"{nodes.directory}/credentials/node.crt")
    names = {name for _, name in certificate["subjectAltName"]}
    status, _ = nodes.run_command("credentials", "--hosts", "127.1")
    for name in nodes.nodes:
        nodes.start_node(name, "--create")
    is_ready = nodes.wait_ready(30) is not None
missing_names = {"db.test", "lb.example", "2001:DB8:0:0:0:0:0:1", "*.pool.example"} - names
support.exit_with_result(is_ready and not missing_names and status == 2, f"{is_ready=} {missing_names=} {status=}")
