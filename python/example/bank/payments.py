from django.db import transaction
from django.db.models import F

from .models import Account, Payment


@transaction.atomic
def make_payment(reference: str, payer_id: int, payee_id: int, amount: int) -> Payment:
    """Raises IntegrityError if the payer's balance is too low, or an account does not exist."""
    payment, is_new = Payment.objects.get_or_create(
        reference=reference, payer_id=payer_id, payee_id=payee_id, amount=amount
    )
    if is_new:
        Account.objects.filter(id=payer_id).update(balance=F("balance") - amount)
        Account.objects.filter(id=payee_id).update(balance=F("balance") + amount)
    return payment
