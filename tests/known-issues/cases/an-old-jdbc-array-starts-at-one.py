"""An array should keep the lower bound that it was sent with.

Seen: older JDBC drivers start a primitive array at 0. It is stored to start at 1, so a subscript finds another element.
"""
import struct

from _both import check
from _messages import SYNC, exchange, rows, statement


def scenario(server):
    client = server.connect(application_name="PostgreSQL JDBC Driver")
    seven_and_eight = struct.pack("!9i", 1, 0, 23, 2, 0, 4, 7, 4, 8)
    client.run("CREATE TABLE t (zones int[])")
    found = rows(exchange(client, statement("INSERT INTO t VALUES ($1) RETURNING zones[1]", seven_and_eight) + SYNC))
    return found != [("8",)] and f"the element at 1 is {found}, not 8"


check(scenario)
