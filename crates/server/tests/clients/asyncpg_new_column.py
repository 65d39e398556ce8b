"""Pays with a cached statement while columns are added. The driver must hide each change."""

import asyncio
import sys

import asyncpg


async def main():
    url = f"postgres://shardline@{sys.argv[1]}/shardline"
    db, admin = await asyncpg.connect(url), await asyncpg.connect(url)
    for added in range(3):
        for _ in range(10):
            row = await db.fetchrow("UPDATE wallets SET paid = paid + 1 WHERE id = $1 RETURNING *", 1)
            assert len(row) == 2 + added
        await admin.execute(f"ALTER TABLE wallets ADD note{added} text")


asyncio.run(main())
