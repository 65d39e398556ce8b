"""One payment with psycopg 3. Usage: with_psycopg.py HOST:PORT,HOST:PORT REQUEST_ID"""

import sys
import time
from decimal import Decimal
from uuid import UUID

import psycopg


def pay(hosts, request_id):
    for attempt in range(20):
        try:
            with psycopg.connect(f"postgresql://shardline@{hosts}/shardline", autocommit=True) as db:
                query = "SELECT pay_once(%s, %s, %s, %s)"
                return db.execute(query, [request_id, 1, 2, Decimal("2.50")]).fetchone()[0]
        except psycopg.OperationalError as error:
            # 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
            if error.sqlstate not in ("40001", "57P01", "57P03", "08007", None):
                raise
            time.sleep(0.05 * attempt)
    raise TimeoutError(f"the outcome of {request_id} is not known yet")


print(pay(sys.argv[1], UUID(sys.argv[2])))
