"""After a failover, a PDO connection can begin another transaction.

PDO begins none until its `ROLLBACK` has succeeded. The script needs Debian's php8.2-cli and
php8.2-sqlite3. `--control` does not restart the primary.
"""

import subprocess
from pathlib import Path

import cluster
import sqlite_support

PROGRAM = """
(new SQLite3(':memory:'))->loadExtension('libporthold_sqlite.so');
$connection = new PDO('sqlite:' . $argv[1]);
$connection->exec('CREATE TABLE payments (amount)');
for ($attempt = 0; $attempt < 4; $attempt++) {
    try {
        $connection->beginTransaction();
        $connection->exec('INSERT INTO payments VALUES (25)');
        if ($attempt == 0) { echo "open\\n"; fgets(STDIN); }
        $connection->commit();
        echo "committed\\n";
    } catch (PDOException $error) {
        echo 'failed: ', $error->getMessage(), "\\n";
        try { $connection->rollBack(); } catch (PDOException $error) { echo $error->getMessage(), "\\n"; }
    }
}
"""


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        names = ("pdo", "pdo_sqlite", "sqlite3")
        command = [
            "php8.2", "-n",
            *(f"-dextension={name}" for name in names),
            f"-dsqlite3.extension_dir={Path(cluster.BINARY).parent}", "-r", PROGRAM,
            f"file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary",
        ]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline() == "open\n"
        if not sqlite_support.IS_CONTROL:
            nodes.kill_node("primary")
            nodes.start_node("primary")
            assert cluster.wait_until(nodes.find_primary, 30) is not None
        output, _ = process.communicate("\n", timeout=90)
        print(output, end="")
        assert sqlite_support.IS_CONTROL or output.startswith("failed"), "the restart failed no transaction"
        return int(not output.endswith("committed\n"))


sqlite_support.run_main(main)
