from django import forms
from django.db import IntegrityError
from django.http import HttpRequest, JsonResponse
from django.shortcuts import get_object_or_404
from django.urls import path
from django.views.decorators.http import require_GET, require_POST

from .models import Account
from .payments import make_payment

MAX_NUMBER = 10**15


class AccountForm(forms.Form):
    name = forms.CharField()
    balance = forms.IntegerField(min_value=0, max_value=MAX_NUMBER)


class PaymentForm(forms.Form):
    reference = forms.CharField()
    payer_id = forms.IntegerField(min_value=1, max_value=MAX_NUMBER)
    payee_id = forms.IntegerField(min_value=1, max_value=MAX_NUMBER)
    amount = forms.IntegerField(min_value=1, max_value=MAX_NUMBER)


@require_POST
def create_account(request: HttpRequest) -> JsonResponse:
    form = AccountForm(request.POST)
    if not form.is_valid():
        return JsonResponse(form.errors, status=400)
    return JsonResponse({"id": Account.objects.create(**form.cleaned_data).pk})


@require_GET
def get_account(request: HttpRequest, account_id: int) -> JsonResponse:
    account = get_object_or_404(Account, id=account_id)
    return JsonResponse({"name": account.name, "balance": account.balance})


@require_POST
def create_payment(request: HttpRequest) -> JsonResponse:
    form = PaymentForm(request.POST)
    if not form.is_valid():
        return JsonResponse(form.errors, status=400)
    try:
        payment = make_payment(**form.cleaned_data)
    except IntegrityError as error:
        return JsonResponse({"error": str(error)}, status=409)
    return JsonResponse({"id": payment.pk})


urlpatterns = [
    path("accounts", create_account),
    path("accounts/<int:account_id>", get_account),
    path("payments", create_payment),
]
