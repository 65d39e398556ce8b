"""Pays through psycopg's and asyncpg's pools. `run` says what a payer prints."""

import asyncio
import contextlib
import itertools
import logging
import os
import sys
import time
from collections.abc import Awaitable, Callable

import asyncpg
from psycopg import AsyncConnection
from psycopg_pool import AsyncConnectionPool

NUMBERS = itertools.count()


async def keep_paying(way: str, pay: Callable[[str], Awaitable[None]]) -> None:
    while True:
        payment, outcome, began = f"{way}:{next(NUMBERS)}", "ok", time.monotonic()
        try:
            await pay(payment)
        except Exception as error:  # noqa: BLE001 - any other error is a lost or missing connection
            outcome = getattr(error, "sqlstate", None) or "broken"
        print(payment, outcome, round(1000 * (time.monotonic() - began)), flush=True)
        await asyncio.sleep(0.005 if outcome == "ok" else 0.05)


async def fill_cache(session: AsyncConnection) -> None:
    """As an ORM does in time. From then on psycopg closes a statement for each one that it prepares."""
    for number in range(session.prepared_max):
        await session.execute(f"SELECT {number}", prepare=True)


async def main(hosts: str) -> None:
    url, tidy_url = (f"postgresql://{role}:secret@{hosts}/shardline" for role in ("payer", "tidy_payer"))
    autocommit = {"autocommit": True}
    blocks = AsyncConnectionPool(url, open=False)
    singles = AsyncConnectionPool(url, open=False, kwargs=autocommit)
    cached = AsyncConnectionPool(tidy_url, open=False, kwargs=autocommit, configure=fill_cache)
    for pool in (blocks, singles, cached):
        await pool.open()
    apool = None
    while not apool:
        with contextlib.suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError):
            apool = await asyncpg.create_pool(url)

    async def psycopg_block(payment: str) -> None:
        async with blocks.connection() as session:
            await session.execute("SELECT pay(%s)", [payment])

    async def psycopg_single(payment: str) -> None:
        async with singles.connection() as session:
            await session.execute("SELECT pay(%s)", [payment])

    async def psycopg_tidy(payment: str) -> None:
        async with cached.connection() as session:
            await session.execute(f"SELECT pay(%s) AS c{next(NUMBERS)} FROM pg_sleep(0.1)", [payment], prepare=True)

    async def asyncpg_single(payment: str) -> None:
        await apool.execute("SELECT pay($1)", payment)

    async def asyncpg_block(payment: str) -> None:
        async with apool.acquire() as session, session.transaction():
            await session.execute("SELECT pay($1)", payment)

    ways = [psycopg_block, psycopg_single, asyncpg_single, asyncpg_block] * 2 + [psycopg_tidy] * 4
    asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 0)
    await asyncio.gather(*(keep_paying(it.__name__.replace("_", "-"), it) for it in ways))


logging.disable()
asyncio.run(main(sys.argv[1]))
