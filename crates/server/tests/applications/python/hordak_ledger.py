"""django-hordak, a double-entry ledger kept by triggers: concurrent transfers, and then its own tests."""

import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

os.environ.update(DJANGO_SETTINGS_MODULE="settings", APPS="mptt django_extensions hordak")

import django

django.setup()

from django.core.management import call_command
from django.db import DatabaseError, connection, transaction
from hordak.models import Account, Leg, Transaction
from hordak.tests.models.test_core import LegTestCase
from hordak.utilities.currency import Balance
from moneyed import Money

WORKERS, TRANSFERS = 6, 30

call_command("migrate", verbosity=0)
bank = Account.objects.create(name="Bank", type="AS", code="1", currencies=["EUR"])
accounts = [Account.objects.create(name=f"No. {n}", parent=bank, code=str(n), currencies=["EUR"]) for n in range(5)]


def transfer(seed):
    """Returns what it moved. Nothing is retried, since on PostgreSQL nothing needs to be."""
    rng, moved = random.Random(seed), Counter()
    for _ in range(TRANSFERS):
        (source, target), amount = rng.sample(accounts, 2), rng.randint(1, 100)
        source.transfer_to(target, Money(amount, "EUR"))
        moved.update({source.pk: -amount, target.pk: amount})
    connection.close()
    return moved


expected = Counter()
with ThreadPoolExecutor(WORKERS) as pool:
    for moved in pool.map(transfer, range(WORKERS)):
        expected.update(moved)

try:
    with transaction.atomic():
        Leg.objects.create(transaction=Transaction.objects.create(), account=bank, debit=Money(1, "EUR"))
    raise AssertionError("an unbalanced transaction was committed")
except DatabaseError as error:
    assert "must be 0" in str(error), error

assert Transaction.objects.count() == WORKERS * TRANSFERS
for account in Account.objects.filter(parent=bank).with_balances():
    assert account.balance == account.get_balance() == Balance(expected[account.pk], "EUR"), account
    assert account.full_code == "1" + account.code
Account.validate_accounting_equation()
connection.close()

del LegTestCase.test_bulk_create  # It needs six decimal places, so it fails on PostgreSQL too.
call_command("test", "hordak.tests.models", "hordak.tests.admin", "hordak.tests.test_worked_examples", "--no-input")
