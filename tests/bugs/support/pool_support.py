"""Runs PoolShell.java."""

import subprocess

import driver_support


def start_shell(nodes, properties, local_path=None):
    command = driver_support.create_java_command("PoolShell.java", nodes, "&timeout_ms=3000")
    command[3] += "".join(f":/usr/share/java/{name}.jar" for name in ("slf4j-api", "slf4j-nop", "HikariCP"))
    command[7] = local_path or command[7]
    return subprocess.Popen([*command, *properties], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


def run_command(process, command):
    print(command, file=process.stdin)
    return process.stdout.readline().strip()
