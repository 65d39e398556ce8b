"""Payments that go straight to their coordinator, and are sent to another node too if it is slow.

Usage: routing.py HOST:PORT,HOST:PORT REQUEST_ID...
"""

import asyncio
import random
import sys
from collections import defaultdict
from contextlib import suppress
from decimal import Decimal
from itertools import cycle
from uuid import UUID

import psycopg  # type: ignore[import-not-found]
import xxhash  # type: ignore[import-not-found]
from psycopg.rows import TupleRow  # type: ignore[import-not-found]

RESEND_AFTER_SECONDS = 0.2
# Each try that is unanswered holds a connection, so a slow cluster gets only so many.
MOST_TRIES_AT_ONCE = 3
GIVE_UP_SECONDS = 30
REFRESH_SECONDS = 3
MAP = """SELECT partition, modulus, sql_address
           FROM shardline_partitions JOIN shardline_nodes ON name = primary_node"""


class Router:
    def __init__(self, addresses: list[str]) -> None:
        self.addresses = addresses
        self.primaries: dict[int, str] = {}
        self.modulus = 1
        self.idle: dict[str, list[psycopg.AsyncConnection]] = defaultdict(list)

    async def refresh(self) -> None:
        rows = await self.query(None, MAP, [])
        self.primaries = {partition: address for partition, _, address in rows}
        self.modulus = max(modulus for _, modulus, _ in rows)
        self.addresses = list({*self.addresses, *self.primaries.values()})

    async def keep_fresh(self) -> None:
        while True:
            await asyncio.sleep(REFRESH_SECONDS)
            with suppress(TimeoutError):  # A stale map costs a round trip, and never an answer.
                await self.refresh()

    def home_of(self, key: bytes) -> str | None:
        partition = xxhash.xxh3_64_intdigest(key) % self.modulus
        # If it has yet to be split off, its parent has its rows.
        return self.primaries.get(partition) or self.primaries.get(partition - self.modulus // 2)

    async def query(self, home: str | None, sql: str, values: list[object]) -> list[TupleRow]:
        """Returns the first answer. Several tries may run, and one may arrive after this has returned.

        So the statement must be safe to repeat, and must store its refusals, as pay_once does.
        """
        others = random.sample(self.addresses, len(self.addresses))
        order = cycle(sorted(others, key=lambda address: address != home))
        tries: list[asyncio.Task[list[TupleRow] | None]] = []
        try:
            async with asyncio.timeout(GIVE_UP_SECONDS):
                while True:
                    if len(tries) < MOST_TRIES_AT_ONCE:
                        tries.append(asyncio.create_task(self.try_at(next(order), sql, values)))
                    done, _ = await asyncio.wait(
                        tries, timeout=RESEND_AFTER_SECONDS, return_when=asyncio.FIRST_COMPLETED
                    )
                    for ended in done:
                        tries.remove(ended)
                        if (rows := ended.result()) is not None:
                            return rows
        finally:
            for unanswered in tries:
                unanswered.cancel()

    async def try_at(self, address: str, sql: str, values: list[object]) -> list[TupleRow] | None:
        """Returns None if another try may do better."""
        idle, db = self.idle[address], None
        try:
            url = f"postgresql://shardline@{address}/shardline"
            db = idle.pop() if idle else await psycopg.AsyncConnection.connect(url, autocommit=True)
            rows = await (await db.execute(sql, values)).fetchall()
            idle.append(db)
            db = None
            return rows
        except psycopg.OperationalError as error:
            # 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
            if error.sqlstate not in ("40001", "57P01", "57P03", "08007", None):
                raise
            await asyncio.sleep(random.uniform(0, RESEND_AFTER_SECONDS / 2))
            return None
        finally:
            if db:
                await db.close()


async def main(addresses: str, *requests: str) -> None:
    router = Router(addresses.split(","))
    await router.refresh()
    refresher = asyncio.create_task(router.keep_fresh())
    for request in map(UUID, requests):
        # The first row whose answer pay_once needs is the request's own, in payments.
        home = router.home_of(request.bytes)
        rows = await router.query(home, "SELECT pay_once(%s, %s, %s, %s)", [request, 1, 2, Decimal("2.50")])
        print(rows[0][0], flush=True)
    refresher.cancel()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
