"""9,000 patient clients of one core send an update that computes for about 0.25 ms. Each should be answered or refused within 1.5 s.
With CONTROL=1 it computes for 2 ms."""

import selectors
import time

from _crowd import CONTROL
from harness import Cluster, must, verdict


def drive(connections, count, seconds):
    """Returns (how long, whether it succeeded) for each statement that was sent in the last two thirds of that time."""
    selector, due, answers, began = selectors.DefaultSelector(), [(0, it) for it in connections], [], time.time()
    for number, connection in enumerate(connections):
        connection.text = f"UPDATE wallets SET n = n + (SELECT count(*) FROM generate_series(1, {count})) WHERE id = {number}\0".encode()
        selector.register(connection.socket, selectors.EVENT_READ, connection)
    running = 0
    while (now := time.time()) < began + seconds or running:
        while due and due[0][0] <= now < began + seconds:
            connection = due.pop(0)[1]
            connection.send(b"Q", connection.text)
            connection.sent_at, running = time.time(), running + 1
        for key, _ in selector.select(0.01):
            connection, running = key.data, running - 1
            code, now = connection.collect().code, time.time()
            if connection.sent_at > began + seconds / 3:
                answers.append((now - connection.sent_at, not code))
            due.append((now + 1, connection)) if code else due.insert(0, (0, connection))
    selector.close()
    return answers


with Cluster(1, start=["--partitions", 16], flags=["--cores", 1]) as cluster:
    must(
        cluster.connect(),
        "CREATE TABLE wallets (id int PRIMARY KEY, n bigint)",
        "INSERT INTO wallets SELECT g, 0 FROM generate_series(0, 9000) g",
    )
    connections = [cluster.connect() for _ in range(9000)]
    rows_a_second = 20_000 * len(drive(connections[:3], 20_000, 3)) / 2
    for millis in [2] if CONTROL else [0.25, 0.2, 0.3]:
        answers = drive(connections, int(rows_a_second * millis / 1000), 12)
        late, refused = sum(took > 1.5 for took, _ in answers), sum(not is_done for _, is_done in answers)
        print(
            f"{millis} ms: of {len(answers)} tries, {len(answers) - late - refused} succeeded in time, {refused} were refused, and {late} were late"
        )
        if late > len(answers) / 5:
            break
verdict(late > len(answers) / 5 and f"{late} of {len(answers)} tries were neither answered nor refused within 1.5 s")
