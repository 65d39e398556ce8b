"""A lone node that has been filled to its memory limit."""
import time

LIMIT = 256


def fill(client):
    """Table t must have the columns id and v."""
    rows = refusals = 0
    while refusals < 6:
        if client.run(f"INSERT INTO t SELECT g, repeat('x', 300) FROM generate_series({rows}, {rows + 999}) g").code:
            refusals += 1
            time.sleep(0.5)
        else:
            rows, refusals = rows + 1000, 0
