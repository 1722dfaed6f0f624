"""One bank account behind each interface, used as the manual says that a session should.

An instance is an application process beside one compute. `send_request` takes a `Session` and the words `read`,
`latest`, `pay ID AMOUNT` or `resume ID AMOUNT`. It returns the balance as text, `OK`, or the text of an error. A
payment conflicts if the balance would be negative, and `resume` sends one that may have been sent before.
"""

import contextlib
import ctypes
import os
import re
import sqlite3
import subprocess
import sys
from ctypes import byref, c_int64, c_size_t, c_uint64, c_void_p

import django_support
import reader_support
import support
from cluster import ReplyError

# A page interface's account is this far above the SQLite database.
FIRST_PAGE = 100_000
SCHEMA = """
CREATE TABLE bank_account (id INTEGER PRIMARY KEY, balance INTEGER CHECK (balance >= 0));
CREATE TABLE bank_payment (id TEXT PRIMARY KEY);
"""


class Session:
    """What a user carries from one process to the next."""

    def __init__(self):
        self.token = 0
        self.get_body = django_support.create_client()
        self.last_connection = None


class Resp:
    """A stock client, which commits on the primary."""

    def __init__(self, nodes, node, account):
        self.nodes, self.node, self.page = nodes, node, FIRST_PAGE + account
        self.connection = None

    def send_request(self, session, kind, commit_id=None, amount=None):
        try:
            self.connection = self.connection or self.nodes.connect(self.node)
            if commit_id is None:
                position = self.format_position(session) if kind == "read" else ["SESSION", session.token]
                reply = self.connection.call("PAGE.READ", *position, "FORMAT", "I64", self.page, 0, 8)
            else:
                operations = ["CHECKMIN", self.page, 0, -amount, "ADD", self.page, 0, amount]
                reply = self.send_commit(["TXN.COMMIT", commit_id, "SESSION", session.token, *operations])
        except OSError as error:
            self.connection = None
            return str(error)
        if isinstance(reply, list):
            lsn, result = reply[0], reply[1][1].decode()
        elif isinstance(reply, int):
            lsn, result = reply, "OK"
        elif reply.kind == "CONFLICT":
            lsn, result = int(re.search(r"\blsn=(\d+)", reply)[1]), reply
        else:
            return reply
        session.token, session.last_connection = max(session.token, lsn), self.connection
        return result

    def format_position(self, session):
        return ["MIN", session.token]

    def send_commit(self, command):
        primary = self.nodes.find_primary()
        return self.nodes.try_call(primary, *command) if primary else ReplyError("LOADING no primary")


class Forwarded(Resp):
    """A stock client with one connection, which commits with PRIMARY and relies on the connection's order."""

    def format_position(self, session):
        return ["MIN", 0 if session.last_connection is self.connection else session.token]

    def send_commit(self, command):
        return self.connection.call("PRIMARY", 1000, *command)


class Subprocess:
    """Sends `TOKEN ACCOUNT WORD...` to a program, which answers `TOKEN RESULT`."""

    def __init__(self, command, account):
        self.account = account
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_request(self, session, *words):
        print(session.token, self.account, *words, file=self.process.stdin, flush=True)
        token, result = self.process.stdout.readline().strip().split(" ", 1)
        session.token = int(token)
        return result


class Rust(Subprocess):
    def __init__(self, nodes, node, account):
        program = f"{os.environ['DRIVER_DIRECTORY']}/session_driver"
        super().__init__([program, nodes.file, node, nodes.nodes[node]["address"]], FIRST_PAGE + account)


class C:
    """An attached reader, which is also the Rust crate `porthold-local`."""

    def __init__(self, nodes, node, account):
        self.page, self.library = FIRST_PAGE + account, reader_support.load_library()
        self.library.porthold_get_error_message.restype = ctypes.c_char_p
        self.reader = reader_support.attach_reader(nodes.file, node, 60_000)
        assert self.library.porthold_set_timeout(self.reader, 1000) == 0

    def send_request(self, session, kind, commit_id=None, amount=None):
        token = c_uint64(session.token)
        if commit_id is None:
            position = reader_support.POSITION_MIN if kind == "read" else reader_support.POSITION_LATEST
            result = reader_support.read_balance(self.reader, self.page, position, token)
        else:
            result = self.send_commit(token, kind, commit_id, amount)
        session.token = token.value
        return self.library.porthold_get_error_message().decode() if result is None else str(result)

    def send_commit(self, token, kind, commit_id, amount):
        library, commit, page = self.library, c_void_p(), c_uint64(self.page)
        create_commit = library.porthold_resume_commit if kind == "resume" else library.porthold_create_commit
        create_commit(commit_id.encode(), byref(commit))
        library.porthold_check_minimum(commit, page, c_size_t(0), c_int64(-amount))
        library.porthold_add_int64(commit, page, c_size_t(0), c_int64(amount))
        status = library.porthold_send_commit(self.reader, byref(token), commit, None)
        library.porthold_free_commit(commit)
        return None if status else "OK"


class Sqlite(Subprocess):
    """The loadable extension. Each compute gets its own process, since a process sees its own commits anyway."""

    def __init__(self, nodes, node, account):
        program = "import sys, session_interfaces; session_interfaces.serve_sqlite(*sys.argv[1:])"
        environment = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}"]
        super().__init__([*environment, sys.executable, "-c", program, nodes.file, node], account)


class Django:
    """gunicorn, with the router and the middleware. Its server outlasts a restore."""

    urls = {}

    def __init__(self, nodes, node, account):
        if (nodes.file, node) not in self.urls:
            self.urls[nodes.file, node] = django_support.start_server(nodes.file, node)
        self.url = f"{self.urls[nodes.file, node]}/run_request?account={account}"

    def send_request(self, session, kind, commit_id="", amount=0):
        return session.get_body(f"{self.url}&kind={kind}&id={commit_id}&amount={amount}")


INTERFACES = [Resp, Forwarded, Rust, C, Sqlite, Django]


def pay_with_sql(execute, account, commit_id, amount):
    """Runs inside a transaction. The payment's key makes it safe to repeat."""
    if execute(f"INSERT OR IGNORE INTO bank_payment VALUES ('{commit_id}')").rowcount:
        execute(f"UPDATE bank_account SET balance = balance + {amount} WHERE id = {account}")
    return "OK"


def serve_sqlite(cluster_file, node):
    support.load_extension()
    uri = f"file:bank?vfs=porthold&cluster={cluster_file}&node={node}&timeout_ms=1000"
    connections = {}
    for line in sys.stdin:
        token, account, kind, *payment = line.split()
        role = "replica" if kind == "read" else "primary"
        try:
            if role not in connections:
                connections[role] = sqlite3.connect(f"{uri}&role={role}", uri=True, isolation_level=None)
            connection = connections[role]
            connection.execute("SELECT porthold_wait(?)", [int(token)]).fetchall()
            result = run_sqlite_request(connection, account, payment)
            token = max(int(token), connection.execute("SELECT porthold_token()").fetchone()[0])
        except sqlite3.Error as error:
            result = error
        print(token, result, flush=True)


def run_sqlite_request(connection, account, payment):
    if not payment:
        return connection.execute("SELECT balance FROM bank_account WHERE id = ?", [account]).fetchall()[0][0]
    with contextlib.suppress(sqlite3.IntegrityError), connection:
        connection.execute("BEGIN IMMEDIATE")
        return pay_with_sql(connection.execute, account, *payment)
    return "CONFLICT"


def create_views(account_model):
    from django.db import Error, IntegrityError, connections, transaction
    from django.http import HttpResponse

    def run_request(request):
        account, kind = request.GET["account"], request.GET["kind"]
        try:
            if kind in ("read", "latest"):
                accounts = account_model.objects.using("default" if kind == "latest" else None)
                return HttpResponse(str(accounts.get(id=account).balance))
            with transaction.atomic(), connections["default"].cursor() as cursor:
                return HttpResponse(pay_with_sql(cursor.execute, account, request.GET["id"], request.GET["amount"]))
        except IntegrityError:
            return HttpResponse("CONFLICT")
        except Error as error:
            return HttpResponse(str(error))

    return [run_request]
