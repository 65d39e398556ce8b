"""What applications ask of SQLAlchemy, beyond the example: making tables, the ORM, reflection."""

import sys
from datetime import datetime
from decimal import Decimal

from sqlalchemy import CheckConstraint, ForeignKey, MetaData, Numeric, String
from sqlalchemy import create_engine, func, inspect, select
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship


class Base(DeclarativeBase):
    pass


class Rider(Base):
    __tablename__ = "riders"
    id: Mapped[int] = mapped_column(primary_key=True)
    email: Mapped[str] = mapped_column(String(80), unique=True)
    joined: Mapped[datetime] = mapped_column(server_default=func.now())
    trips: Mapped[list["Trip"]] = relationship(cascade="all, delete-orphan")


class Trip(Base):
    __tablename__ = "trips"
    __table_args__ = (CheckConstraint("fare >= 0", name="fare_is_paid"),)
    id: Mapped[int] = mapped_column(primary_key=True)
    rider_id: Mapped[int] = mapped_column(ForeignKey("riders.id"), index=True)
    fare: Mapped[Decimal] = mapped_column(Numeric(8, 2))


engine = create_engine(f"postgresql+psycopg://shardline@{sys.argv[1].split(',')[0]}/shardline")
Base.metadata.create_all(engine)
Base.metadata.create_all(engine)

with Session(engine) as session:
    for n in range(1, 4):
        session.add(Rider(email=f"{n}@example.com", trips=[Trip(fare=2.5) for _ in range(n)]))
    session.commit()
    spent = select(Rider.email, func.sum(Trip.fare)).join(Rider.trips).group_by(Rider.email)
    top = session.execute(spent.order_by(func.sum(Trip.fare).desc()).limit(1)).one()
    assert top == ("3@example.com", Decimal("7.50"))
    session.delete(session.scalars(select(Rider).filter_by(email=top.email).with_for_update()).one())
    session.commit()
    assert session.scalar(select(func.count()).select_from(Trip)) == 3

catalog = inspect(engine)
assert {"riders", "trips"} <= set(catalog.get_table_names())
columns = [(c["name"], str(c["type"]), c["nullable"]) for c in catalog.get_columns("trips")]
assert columns == [
    ("id", "INTEGER", False),
    ("rider_id", "INTEGER", False),
    ("fare", "NUMERIC(8, 2)", False),
]
assert catalog.get_pk_constraint("trips")["constrained_columns"] == ["id"]
assert [key["referred_table"] for key in catalog.get_foreign_keys("trips")] == ["riders"]
assert [index["column_names"] for index in catalog.get_indexes("trips")] == [["rider_id"]]
assert [key["column_names"] for key in catalog.get_unique_constraints("riders")] == [["email"]]
assert [check["name"] for check in catalog.get_check_constraints("trips")] == ["fare_is_paid"]

reflected = MetaData()
reflected.reflect(engine, only=["riders", "trips"])
reflected.drop_all(engine)
assert not inspect(engine).has_table("trips")
