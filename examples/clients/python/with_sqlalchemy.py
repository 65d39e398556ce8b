"""One payment with SQLAlchemy's ORM. Usage: with_sqlalchemy.py HOST:PORT,HOST:PORT REQUEST_ID"""

import sys
import time
from decimal import Decimal
from uuid import UUID

from sqlalchemy import BigInteger, create_engine
from sqlalchemy.exc import OperationalError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column


class Base(DeclarativeBase):
    type_annotation_map = {int: BigInteger}


class Purse(Base):
    __tablename__ = "purses"
    id: Mapped[int] = mapped_column(primary_key=True)
    balance: Mapped[Decimal]


class Payment(Base):
    __tablename__ = "payments"
    request_id: Mapped[UUID] = mapped_column(primary_key=True)
    payer: Mapped[int]
    payee: Mapped[int]
    amount: Mapped[Decimal]


def pay(engine, request_id, amount):
    for attempt in range(20):
        try:
            # Reading and then writing is safe, because every transaction is serializable.
            with Session(engine) as session, session.begin():
                if session.get(Payment, request_id):
                    return "already paid"
                session.add(Payment(request_id=request_id, payer=1, payee=2, amount=amount))
                session.get(Purse, 1).balance -= amount
                session.get(Purse, 2).balance += amount
            return "paid"
        except OperationalError as error:
            # 40001, 40P01, 57P01: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
            if error.orig.sqlstate not in ("40001", "40P01", "57P01", "08007", None):
                raise
            time.sleep(0.05 * attempt)
    raise TimeoutError(f"the outcome of {request_id} is not known yet")


hosts = "&".join(f"host={host}" for host in sys.argv[1].split(","))
engine = create_engine(f"postgresql+psycopg://shardline@/shardline?{hosts}")
print(pay(engine, UUID(sys.argv[2]), Decimal("2.50")))
