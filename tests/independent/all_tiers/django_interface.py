"""Payments and snapshots as requests to a Django application, with the documented replica settings.

A token is the client's cookies. The requests go through Django's WSGI handler in this process.
"""

import sqlite3
import time

import django
from django.conf import settings
from django.core.handlers.wsgi import WSGIHandler
from django.db import Error, connections, models, router, transaction
from django.http import HttpResponse
from django.test import RequestFactory
from django.urls import path
from secure_deployment import COMPUTE_NAMES
from sql_interfaces import TIMEOUT_SECONDS
from sql_schema import read_snapshot


def run_view(request):
    response = HttpResponse()
    try:
        request.environ["results"].append(request.environ["view"]())
    except (Error, sqlite3.Error) as error:
        request.environ["results"].append(error)
    return response


urlpatterns = [path("", run_view)]


def configure_django(context):
    node = context.generator.choice(COMPUTE_NAMES)
    options = {"cluster": context.cluster_file, "node": node, "timeout": TIMEOUT_SECONDS}
    database = {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}
    replica = {**database, "OPTIONS": {**options, "read_only": True}, "CONN_MAX_AGE": None}
    settings.configure(
        DATABASES={"default": database, "replica": replica},
        DATABASE_ROUTERS=["porthold.django.routers.ReplicaRouter"],
        MIDDLEWARE=["porthold.django.middleware.SessionTokenMiddleware"],
        ROOT_URLCONF=__name__,
        SECRET_KEY="for this test only",
        DEBUG_PROPAGATE_EXCEPTIONS=True,
    )
    django.setup()


def define_model(table, primary_key, **fields):
    meta = type("Meta", (), {"app_label": "bank", "db_table": table, "managed": False})
    fields[primary_key] = models.AutoField(primary_key=True)
    return type(table, (models.Model,), {"__module__": __name__, "Meta": meta, **fields})


class DjangoInterface:
    """A process has at most one."""

    is_latest = False

    def __init__(self, context):
        configure_django(context)
        self.context = context
        self.generator, self.handler, self.cookies = context.generator, WSGIHandler(), {}
        self.accounts = define_model("accounts", "id", balance=models.IntegerField()).objects
        fields = {name: models.IntegerField() for name in ("payer", "payee", "payer_balance")}
        self.ledger = define_model(
            "ledger", "sequence", reference=models.TextField(), **fields
        ).objects

    def get_token(self):
        return self.cookies

    def send_request(self, view, token):
        self.cookies, results = dict(token or {}), []
        header = "; ".join(f"{name}={value}" for name, value in self.cookies.items())
        environment = RequestFactory().get("/", HTTP_COOKIE=header).environ
        response = self.handler(environment | {"view": view, "results": results}, lambda *_: None)
        response.close()
        self.cookies |= {name: cookie.value for name, cookie in response.cookies.items()}
        # A response deletes a cookie by an empty value.
        self.cookies = {name: value for name, value in self.cookies.items() if value}
        [result] = results
        if isinstance(result, Exception):
            raise result.__cause__ or result
        return result

    def read(self, token):
        def read_in_transaction():
            alias = router.db_for_read(self.ledger.model)
            with transaction.atomic(alias), connections[alias].cursor() as cursor:
                return read_snapshot(cursor, self.generator)

        return self.send_request(read_in_transaction, token)

    def pay(self, payment, token):
        @transaction.atomic
        def add_payment():
            if self.generator.random() < 0.3:
                with connections["default"].cursor() as cursor:
                    snapshot = read_snapshot(cursor, self.generator, is_writer=True)
                self.context.record("snapshot", sent, self.context.name, sent, 0, tuple(snapshot))
                if self.generator.random() < 0.3:
                    return None
            balance = self.accounts.get(id=payment.payer).balance
            return self.ledger.create(**payment._asdict(), payer_balance=balance).sequence

        sent = time.monotonic()
        return self.send_request(add_payment, token)
