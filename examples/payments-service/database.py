"""Runs a city's transaction on a pooled connection, and again until it has an answer."""

# mypy: disable-error-code="import-not-found"

import random
import time
from collections.abc import Callable
from typing import TypeVar

from sqlalchemy import Engine, create_engine, func, select
from sqlalchemy.exc import DBAPIError
from sqlalchemy.orm import Session

T = TypeVar("T")

PATIENCE_SECONDS = 20
# Nothing was committed: a conflict, a failover or a deadlock.
REFUSED = {"40001", "40P01"}
# It may have committed, or may yet. `None` is a connection that broke, and 57P01 a node that is stopping.
IN_DOUBT = {"08007", "57P01", None}


class NoAnswerYet(Exception):
    """The transaction may or may not have committed. The caller must send the same request again."""


def connect(url: str = "postgresql+psycopg://") -> Engine:
    """What the URL leaves out comes from PGHOST, PGUSER and the like."""
    # Shardline is serializable in any case. This makes PostgreSQL so too.
    engine = create_engine(url, isolation_level="SERIALIZABLE", pool_size=16)
    with engine.connect() as connection:
        exempt = "SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user"
        if connection.exec_driver_sql(exempt).scalar():
            raise PermissionError("row security does not bind this role; log in as an ordinary one")
    return engine


def transact(engine: Engine, city: int, work: Callable[[Session], T]) -> T:
    """`work` may be run again after it has committed, so it must be safe to repeat."""
    deadline, pause = time.monotonic() + PATIENCE_SECONDS, 0.005
    while True:
        try:
            with Session(engine) as session, session.begin():
                # `true` ends the setting with the transaction, so the connection's next user cannot inherit it.
                session.execute(select(func.set_config("app.city", str(city), True)))
                return work(session)
        except DBAPIError as error:
            if getattr(error.orig, "sqlstate", None) not in REFUSED | IN_DOUBT:
                raise
            if time.monotonic() > deadline:
                raise NoAnswerYet from error
        time.sleep(random.uniform(0, pause))
        pause = min(2 * pause, 0.5)
