from django.db import models


class Account(models.Model):
    name = models.TextField()
    balance = models.PositiveBigIntegerField()


class Payment(models.Model):
    # The client chooses it, so that a repeated request pays once.
    reference = models.TextField(unique=True)
    payer = models.ForeignKey(Account, models.PROTECT, related_name="sent_payments")
    payee = models.ForeignKey(Account, models.PROTECT, related_name="received_payments")
    amount = models.PositiveBigIntegerField()
