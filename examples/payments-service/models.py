"""The tables. Each has the rows of all cities, and row security shows a transaction only its own city's."""

# mypy: disable-error-code="import-not-found"

from datetime import datetime
from uuid import UUID

from sqlalchemy import BigInteger, CheckConstraint, DateTime, Engine, Text, func, text
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column

# This fails in a transaction that has named no city, so such a mistake shows no rows and writes none.
CURRENT_CITY = "current_setting('app.city')::int"


class Base(DeclarativeBase):
    pass


# A table is spread over the nodes by the first column of its key, so that is never the city.
# But each key includes the city, or a duplicate would tell one city about another's rows.
class Account(Base):
    __tablename__ = "accounts"
    __table_args__ = (CheckConstraint("cents >= 0"),)
    id: Mapped[int] = mapped_column(BigInteger, primary_key=True, autoincrement=False)
    city: Mapped[int] = mapped_column(primary_key=True)
    cents: Mapped[int] = mapped_column(BigInteger)


class Payment(Base):
    """A declined one is kept too, so that a repeated request always gets the first answer."""

    __tablename__ = "payments"
    __table_args__ = (CheckConstraint("cents > 0"),)
    key: Mapped[UUID] = mapped_column(primary_key=True)
    city: Mapped[int] = mapped_column(primary_key=True)
    payer: Mapped[int] = mapped_column(BigInteger)
    payee: Mapped[int] = mapped_column(BigInteger)
    cents: Mapped[int] = mapped_column(BigInteger)
    status: Mapped[str] = mapped_column(Text)
    made_at: Mapped[datetime] = mapped_column(DateTime(timezone=True), server_default=func.now())


def create_tables(engine: Engine) -> None:
    with engine.begin() as connection:
        Base.metadata.create_all(connection)
        for table in Base.metadata.tables:
            # Without FORCE, the policy would not bind the tables' owner.
            connection.execute(text(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"))
            connection.execute(text(f"DROP POLICY IF EXISTS own_city ON {table}"))
            connection.execute(text(f"CREATE POLICY own_city ON {table} USING (city = {CURRENT_CITY})"))
