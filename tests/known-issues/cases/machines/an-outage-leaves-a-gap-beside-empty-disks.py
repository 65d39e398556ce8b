"""While the archive's store is away, documents of 12 MiB are stored and deleted, beside a few payments. The backlog's files take
under 1 MB. The nodes are then restarted in turn, and the store returns. With CONTROL=1 the documents have 244 KiB, and are many more."""

import threading
import time

from _storage import CONTROL, Nodes, Store, command, do, stamp, within
from harness import must, verdict

PIECES = 50 if CONTROL else 1
with Nodes(3, partitions=32, memory="512MiB") as nodes:
    connection, store = nodes.connect(), Store(nodes.root)
    must(connection, "CREATE TABLE documents (id int PRIMARY KEY, body text)", "CREATE TABLE payments (id serial PRIMARY KEY, rider int)")
    do("backup", nodes.sql(), "--to", store.place, "--continuous")
    store.take_away()
    time.sleep(5)
    end = time.time() + 40

    def store_documents(first):
        writer = nodes.connect(first % 3, timeout=100)
        for number in range(first, 400 * PIECES, 8):
            if time.time() < end:
                refused = writer.run(f"INSERT INTO documents VALUES ({number}, repeat(md5('{number}'), {400000 // PIECES}))").code
                writer.run(f"DELETE FROM documents WHERE id = {number}")
                time.sleep(0.2 if refused else 0)

    writers = [threading.Thread(target=store_documents, args=[first]) for first in range(8)]
    for writer in writers:
        writer.start()
    while any(writer.is_alive() for writer in writers):
        connection.run("INSERT INTO payments (rider) SELECT generate_series(1, 5)")
        time.sleep(0.1)
    logs = "".join(nodes.log(node) for node in range(3))
    print(
        f"drops by backup replicas: {logs.count('is_backup=true')}, by primaries: {logs.count('is_backup=false')};",
        "bytes in files:",
        nodes.metrics(0)["shardline_archive_backlog_disk_bytes"],
    )
    time.sleep(2)
    for node in range(3):
        nodes.must("restart", "--node", f"n{node}", "--notice", 0)
    time.sleep(2)
    instant = stamp()
    time.sleep(2)
    store.bring_back()
    check = lambda: command("restore", "--from", store.place, "--check", "--as-of", instant)
    within(25, lambda: check()[0])
    is_whole, said = check()
verdict(not is_whole and said)
