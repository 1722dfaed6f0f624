"""Tests the engine and the middleware, without a server."""

import asyncio
import contextlib
import gc
import unittest
import weakref
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import django.conf
import porthold
from asgiref.sync import sync_to_async
from django.db import DatabaseError, connections, transaction
from django.http import HttpResponse
from django.test import AsyncRequestFactory, RequestFactory
from fixture import TIMEOUT_SECONDS, Cluster

CONFLICT = "INSERT OR ROLLBACK INTO accounts VALUES (1, 0)"
DEPOSIT = "UPDATE accounts SET balance = balance + 1"


def execute_sql(sql):
    with connections["default"].cursor() as cursor:
        return cursor.execute(sql).fetchall()


def configure_django(directory):
    database = {"ENGINE": "porthold.django", "NAME": "bank", "CONN_MAX_AGE": None}
    options = {"cluster": directory, "timeout": TIMEOUT_SECONDS}
    django.conf.settings.configure(
        DATABASES={"default": {**database, "OPTIONS": options}}, SECRET_KEY="test"
    )
    django.setup()


def fail_in_savepoint():
    with transaction.atomic():
        execute_sql(DEPOSIT)
        with contextlib.suppress(DatabaseError), transaction.atomic():
            execute_sql(CONFLICT)


def fail_as_an_orm_write():
    with transaction.atomic():
        execute_sql(DEPOSIT)
        with contextlib.suppress(DatabaseError), transaction.mark_for_rollback_on_error():
            execute_sql(CONFLICT)


def fail_and_request_rollback():
    with transaction.atomic():
        with contextlib.suppress(DatabaseError):
            execute_sql(CONFLICT)
        assert transaction.get_rollback()
        transaction.set_rollback(True)


def forget_transaction():
    execute_sql("BEGIN")
    execute_sql(DEPOSIT)
    django.db.close_old_connections()


def query_balance():
    return execute_sql("SELECT balance FROM accounts")[0][0]


def send_request(cookies, sql=None):
    """Returns the response's cookies. A deleted one has an empty value."""
    from porthold.django.middleware import SessionTokenMiddleware

    request = RequestFactory().get("/")
    request.COOKIES = cookies
    response = SessionTokenMiddleware(lambda _: HttpResponse(execute_sql(sql) if sql else ""))(
        request
    )
    return {name: cookie.value for name, cookie in response.cookies.items()}


def run_concurrent_asgi_requests():
    """One request waits while another writes, and is then cancelled, as by its client's disconnect."""
    from porthold.django.middleware import SessionTokenMiddleware

    async def run_requests():
        started = asyncio.get_running_loop().create_future()

        async def wait_forever(request):
            started.set_result(weakref.ref(request.META["porthold.session"][0]))
            await asyncio.Event().wait()

        async def deposit(_):
            return HttpResponse(await sync_to_async(execute_sql)(DEPOSIT))

        middleware = SessionTokenMiddleware(wait_forever)
        task = asyncio.create_task(middleware(AsyncRequestFactory().get("/")))
        get_session = await started
        await SessionTokenMiddleware(deposit)(AsyncRequestFactory().get("/"))
        token_count = len(get_session().tokens)
        task.cancel()
        await asyncio.wait([task])
        return token_count, get_session, await sync_to_async(lambda: connections["default"])()

    token_count, get_session, _database = asyncio.run(run_requests())
    gc.collect()
    return token_count, get_session() is None


class DjangoTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        directory = cls.enterClassContext(Cluster("--replicas", "0")).directory
        with contextlib.closing(porthold.connect("bank", directory)) as connection:
            connection.executescript(
                "CREATE TABLE accounts (id PRIMARY KEY, balance); INSERT INTO accounts VALUES (1, 0)"
            )
        # A process configures Django only once.
        pool = ProcessPoolExecutor(1, get_context("spawn"), configure_django, [directory])
        cls.pool = cls.enterClassContext(pool)

    def call(self, function, *arguments):
        return self.pool.submit(function, *arguments).result()

    def test_block_that_lost_its_transaction_never_exits_silently(self):
        balance = self.call(query_balance)
        for function in (fail_in_savepoint, fail_as_an_orm_write):
            with self.assertRaisesRegex(DatabaseError, "rolled back the whole transaction"):
                self.call(function)
        self.call(fail_and_request_rollback)
        self.assertEqual(self.call(query_balance), balance)

    def test_forgotten_transaction_ends_with_its_request(self):
        balance = self.call(query_balance)
        self.call(forget_transaction)
        self.assertEqual(self.call(query_balance), balance)

    def test_request_keeps_only_the_highest_cookie(self):
        cookies = {}
        for _ in range(20):
            highest_cookie = self.call(send_request, {}, DEPOSIT)
            cookies |= highest_cookie
        deletions = dict.fromkeys(cookies, "")
        self.assertEqual(len(deletions), 20)
        ((name, value),) = highest_cookie.items()

        self.assertEqual(self.call(send_request, cookies), {})
        self.assertEqual(self.call(send_request, cookies, "SELECT 1"), deletions | {name: value})

    def test_asgi_query_joins_another_request_and_keeps_no_reference_to_it(self):
        self.assertEqual(self.call(run_concurrent_asgi_requests), (1, True))
