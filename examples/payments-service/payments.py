"""What the service does. No query names the city: the policy adds that."""

# mypy: disable-error-code="import-not-found"

from uuid import UUID

from database import transact
from models import Account, Payment
from sqlalchemy import Engine, select, update
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.orm import Session


class KeyReused(Exception):
    """The idempotency key belongs to a payment with other accounts or another amount."""


class NoSuchAccount(Exception):
    pass


def open_account(engine: Engine, city: int, account: int, cents: int) -> None:
    """An account that is there already stays as it is."""
    new = insert(Account).values(id=account, city=city, cents=cents).on_conflict_do_nothing()
    transact(engine, city, lambda session: session.execute(new))


def balance(engine: Engine, city: int, account: int) -> int:
    query = select(Account.cents).where(Account.id == account)
    cents = transact(engine, city, lambda session: session.scalar(query))
    if cents is None:
        raise NoSuchAccount
    return cents


def pay(engine: Engine, city: int, key: UUID, payer: int, payee: int, cents: int) -> str:
    """Returns "paid" or "declined". However often it is called with one key, the money moves at most once."""

    def attempt(session: Session) -> str:
        # The key is claimed by a write. After 08007 a read could miss a payment that is about to commit.
        claim = insert(Payment).values(key=key, city=city, payer=payer, payee=payee, cents=cents, status="paid")
        if session.scalar(claim.on_conflict_do_nothing().returning(Payment.key)) is None:
            first = session.get_one(Payment, (key, city))
            if (first.payer, first.payee, first.cents) != (payer, payee, cents):
                raise KeyReused
            return first.status

        # Adding in SQL, and not in Python, lets many payments share one busy account without waiting.
        debit = update(Account).where(Account.id == payer, Account.cents >= cents)
        if session.execute(debit.values(cents=Account.cents - cents)).rowcount == 0:
            if session.get(Account, (payer, city)) is None:
                raise NoSuchAccount
            session.execute(update(Payment).where(Payment.key == key).values(status="declined"))
            return "declined"
        credit = update(Account).where(Account.id == payee).values(cents=Account.cents + cents)
        if session.execute(credit).rowcount == 0:
            raise NoSuchAccount
        return "paid"

    return transact(engine, city, attempt)
