"""`manage.py test` runs these on a database in memory, and needs no cluster."""

from django.db import IntegrityError
from django.test import TestCase

from .models import Account
from .payments import make_payment


class PaymentTest(TestCase):
    def setUp(self) -> None:
        self.payer = Account.objects.create(name="payer", balance=10)
        self.payee = Account.objects.create(name="payee", balance=0)

    def test_repeated_payment_is_made_once(self) -> None:
        for _ in range(2):
            make_payment("first", self.payer.pk, self.payee.pk, 4)
        response = self.client.get(f"/accounts/{self.payer.pk}")
        self.assertEqual(response.json()["balance"], 6)

    def test_overdraft_is_refused(self) -> None:
        with self.assertRaises(IntegrityError):
            make_payment("first", self.payer.pk, self.payee.pk, 11)
